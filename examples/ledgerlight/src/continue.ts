// The script of the page that a phone's link opens on a computer.

import { extensionStatus } from "blindnotary/page";

import {
  type Asked,
  call,
  confirmWithBank,
  element,
  explain,
  outwait,
  pause,
  showCard,
  uploadUnsent,
} from "./borrower.js";
import type { Visit } from "./replies.js";

const link = location.pathname;
const start = element<HTMLButtonElement>("start");
const confirm = element<HTMLButtonElement>("confirm");

/** The cards that wait for the phone, for an officer or for an amendment. */
const AWAITING = ["code", "referred", "changed"];

/** Shows whose application this is, and how it stands, for as long as someone else has the next step. */
async function follow(visit: Visit): Promise<void> {
  element("applicant").textContent = visit.applicant;
  element("digits").textContent = visit.code.replace(/^.../, "$& ");
  for (let before; ;) {
    const card = visit.outcome ?? visit.step;
    element("whose").hidden = card !== "code" && card !== "login";
    confirm.hidden = card !== "login";
    showCard(before === "changed" && card === "login" ? "again" : card);
    if (!AWAITING.includes(card)) return;
    before = card;
    await pause();
    visit = await call<Visit>(`${link}/visit`).catch(() => visit);
  }
}

/** The back end has the last word about this link's application. */
async function conclude(card: string, visit: Visit | undefined): Promise<void> {
  if (visit?.outcome) return follow(visit);
  if (card === "withdrawn") element("whose").hidden = confirm.hidden = true;
  showCard(card);
}

start.onclick = async () => {
  start.hidden = true;
  await call<Visit>(`${link}/visit`, {}).then(follow, (error) => {
    showCard(explain(error));
    start.hidden = false;
  });
};

confirm.onclick = async () => {
  confirm.disabled = true;
  const asked = call<Asked>(`${link}/ask`, {});
  const card = await asked.then((ask) => confirmWithBank(ask, link)).catch(explain);
  await conclude(card, await call<Visit>(`${link}/visit`).catch(() => undefined));
  confirm.disabled = false;
};

// Only a press spends the link, so neither a chat program's preview nor a browser that can't finish does.
const visit = JSON.parse(element("whose").dataset.visit!) as Visit;
if (visit.step !== "link") void follow(visit);
else if (extensionStatus() === "ready") start.hidden = false;
else showCard(extensionStatus());

const unsent = await uploadUnsent(link, () => showCard("sending"));
if (unsent && !confirm.disabled) await conclude(unsent, await outwait<Visit>(`${link}/visit`));
