// The script of the page that a phone's link opens on a computer.

import { extensionStatus } from "blindnotary/page";

import {
  type Asked,
  call,
  confirmWithBank,
  element,
  explain,
  isDecision,
  nameApplicant,
  outwait,
  pause,
  showCard,
  uploadUnsent,
} from "./borrower.js";
import type { Visit } from "./replies.js";

const link = location.pathname;
const start = element<HTMLButtonElement>("start");
const confirm = element<HTMLButtonElement>("confirm");

/** The steps that the phone, an officer, an amendment or the clock can end. */
const AWAITING = ["code", "login", "referred", "changed"];

/** How the application stood when this page last heard. */
let step = "";
/** Whether a shared proof is on its way, which counts even once the link has expired. */
let isSending = false;

function enter(next: string): void {
  if (next === step) return;
  element("whose").hidden = next !== "code" && next !== "login";
  confirm.hidden = next !== "login";
  showCard(step === "changed" && next === "login" ? "again" : next);
  step = next;
}

/** Shows whose application this is, and how it stands. */
function follow(visit: Visit): void {
  nameApplicant(visit.applicant);
  element("digits").textContent = visit.code.replace(/^.../, "$& ");
  enter(visit.outcome ?? visit.step);
}

/** Shows how a try has ended, until the back end has other news. */
function conclude(card: string): void {
  isSending = card === "sending" || card === "unsent";
  if (isDecision(card) || card === "changed" || card === "withdrawn") enter(card);
  else showCard(card);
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
  showCard("asking");
  const asked = call<Asked>(`${link}/ask`, {});
  conclude(await asked.then((ask) => confirmWithBank(ask, link)).catch(explain));
  confirm.disabled = false;
};

// Only a press spends the link, so neither a chat program's preview nor a browser that can't finish does.
const first = JSON.parse(element("whose").dataset.visit!) as Visit;
if (first.step !== "link") follow(first);
else if (extensionStatus() === "ready") start.hidden = false;
else showCard(extensionStatus());

void uploadUnsent(link, () => conclude("sending")).then(async (card) => {
  if (!card) return;
  const { outcome } = await outwait<Visit>(`${link}/visit`);
  if (confirm.disabled) return;
  // "Sending" has replaced the card of the present step.
  if (outcome) step = "";
  conclude(outcome ?? card);
});

for (; ; await pause()) {
  const before = step;
  if (!AWAITING.includes(before) || confirm.disabled) continue;
  const visit = await call<Visit>(`${link}/visit`).catch(() => undefined);
  // A press meanwhile has brought later news.
  if (visit && step === before && !confirm.disabled && (visit.outcome || !isSending)) follow(visit);
}
