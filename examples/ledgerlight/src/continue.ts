// The script of the page that a phone's link opens on a computer.

import { extensionStatus } from "blindnotary/page";

import { type Asked, call, confirmWithBank, element, explain, pause, showCard, uploadUnsent } from "./borrower.js";
import type { Visit } from "./replies.js";

const link = location.pathname;
const start = element<HTMLButtonElement>("start");
const confirm = element<HTMLButtonElement>("confirm");

/** Shows whose application this is, and the code until the phone has entered it. */
async function follow(visit: Visit): Promise<void> {
  element("applicant").textContent = visit.applicant;
  element("digits").textContent = visit.code.replace(/^.../, "$& ");
  while (visit.step === "code" && !visit.outcome) {
    element("whose").hidden = false;
    showCard("code");
    await pause();
    visit = await call<Visit>(`${link}/visit`).catch(() => visit);
  }
  const card = visit.outcome ?? visit.step;
  element("whose").hidden = confirm.hidden = card !== "login";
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
  const card = await call<Asked>(`${link}/ask`, {}).then(confirmWithBank).catch(explain);
  const visit = await call<Visit>(`${link}/visit`).catch(() => undefined);
  if (visit?.outcome) await follow(visit);
  else showCard(card);
  confirm.disabled = false;
};

// Only a press spends the link, so neither a chat program's preview nor a browser that can't finish does.
const delivered = await uploadUnsent();
const visit = JSON.parse(element("whose").dataset.visit!) as Visit;
if (delivered) showCard(delivered);
else if (visit.step !== "link") await follow(visit);
else if (extensionStatus() === "ready") start.hidden = false;
else showCard(extensionStatus());
