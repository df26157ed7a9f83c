// The script of the page where a borrower applies.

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
import type { Progress } from "./replies.js";

/** The cards that wait for the computer or for an officer. */
const AWAITING = ["link", "code", "login", "referred", "changed"];
/** A computer that began in time can still finish after its link has expired. */
const POLLING = [...AWAITING, "expired"];
const IS_PHONE = /Android/.test(navigator.userAgent) || matchMedia("(pointer: coarse)").matches;

const form = element<HTMLFormElement>("application");
const button = form.querySelector("button")!;
const owner = form.dataset.owner!;
const otherTabs = new BroadcastChannel("decisions");
let asking = new AbortController();
let shown = "";

function show(card: string): void {
  shown = card;
  form.hidden = card === "approved" || AWAITING.includes(card);
  showCard(card);
}

/** What this browser needs. A phone can add an extension only from a store. */
function browserCard(): string {
  const status = extensionStatus();
  return status === "not_installed" && IS_PHONE && form.dataset.inStore !== "true" ? "unsupported" : status;
}

/** Fills in a saved application, and returns the id of the card to show. */
function resume({ outcome, handover }: Progress): string {
  if (!handover) return outcome ?? browserCard();
  if (handover.step === shown) return shown;
  element<HTMLInputElement>("address").value = handover.link;
  element<HTMLInputElement>("applicant").value = handover.applicant;
  element<HTMLSelectElement>("bank").selectedIndex = Math.max(handover.bank, 0);
  element<HTMLFormElement>("code").reset();
  element("wrong").textContent = "";
  element("send").textContent = "share" in navigator ? "Send it to myself" : "Copy the link";
  return handover.step;
}

/** Resolves with the id of the card to show. */
async function apply(fields: FormData): Promise<string> {
  const application = { applicant: fields.get("applicant"), bank: Number(fields.get("bank")) };
  if (extensionStatus() !== "ready") return resume(await call<Progress>("/handover", application));
  asking = new AbortController();
  return confirmWithBank(await call<Asked>("/applications", application), owner, asking.signal);
}

/** The back end has the last word: another tab may have got the loan, or its reply may have been lost. */
async function loan(): Promise<string | undefined> {
  const { outcome } = await call<Progress>("/outcome").catch((): Progress => ({}));
  return outcome === "approved" || outcome === "referred" ? outcome : undefined;
}

async function conclude(card: string): Promise<void> {
  show((await loan()) ?? card);
  otherTabs.postMessage("look again");
}

form.onsubmit = async (event) => {
  event.preventDefault();
  // A second ask would end the first.
  button.disabled = true;
  shown = "";
  await conclude(await apply(new FormData(form)).catch(explain));
  button.disabled = false;
};

async function showLoan(): Promise<void> {
  const card = await loan();
  if (!card) return;
  asking.abort();
  show(card);
}

otherTabs.onmessage = showLoan;

element("send").onclick = async () => {
  const address = element<HTMLInputElement>("address");
  address.select();
  // Closing the phone's list of apps is no error.
  if (typeof navigator.share === "function") return navigator.share({ url: address.value }).catch(() => {});
  await navigator.clipboard.writeText(address.value);
  element("send").textContent = "Copied";
};

element("code").onsubmit = async (event) => {
  event.preventDefault();
  const typed = element<HTMLInputElement>("typed");
  const code = typed.value;
  // An empty form isn't submitted, so a second tap spends no guess.
  typed.value = element("wrong").textContent = "";
  try {
    show(resume(await call<Progress>("/handover/code", { code })));
    element("wrong").textContent = "That isn't the code. Please try again.";
  } catch {
    typed.value = code;
    element("wrong").textContent = "We couldn't check the code. Please try again.";
  }
};

for (const restart of document.querySelectorAll<HTMLElement>(".restart")) {
  restart.onclick = async () => conclude(await call("/handover/cancel", {}).then(browserCard, explain));
}

show(resume(JSON.parse(form.dataset.progress!) as Progress));
if (extensionStatus() !== "ready") {
  button.textContent = `Get a link to finish ${IS_PHONE ? "on a computer" : "in another browser"}`;
}
button.disabled = false;

void uploadUnsent(owner, () => show("sending")).then(async (card) => {
  if (!card) return;
  const progress = await outwait<Progress>("/outcome");
  if (shown !== "sending") return showLoan();
  show(progress.handover || (progress.outcome && card !== "unsent") ? resume(progress) : card);
  otherTabs.postMessage("look again");
});

for (; ; await pause()) {
  const before = shown;
  if (document.hidden || !POLLING.includes(before)) continue;
  const progress = await call<Progress>("/outcome").catch(() => undefined);
  // A press meanwhile has brought later news.
  if (!progress || shown !== before) continue;
  show(before === "changed" && !progress.outcome && !progress.handover ? "again" : resume(progress));
}
