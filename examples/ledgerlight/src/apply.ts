// The script of the page where a borrower applies.

import { extensionStatus, requestProof, type RequestOptions } from "blindnotary/page";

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
let decided: Progress["decided"];

/** Beside the form, a decline stays in view until another decision replaces it. */
function show(card: string): void {
  shown = card;
  form.hidden = card === "approved" || AWAITING.includes(card);
  const offersApp = !form.hidden && card !== "app" && IS_PHONE && extensionStatus() !== "ready";
  document.getElementById("detour")?.toggleAttribute("hidden", !offersApp);
  nameApplicant(decided?.applicant ?? "");
  showCard(card, form.hidden || card === "asking" ? undefined : decided?.outcome);
}

/** An application is made with the form's values, and a second ask would end the first. */
function lockForm(isLocked: boolean): void {
  for (const control of form.elements) control.toggleAttribute("disabled", isLocked);
}

/** What this browser needs. A phone can add an extension only from a store. */
function browserCard(): string {
  const status = extensionStatus();
  return status === "not_installed" && IS_PHONE && form.dataset.inStore !== "true" ? "unsupported" : status;
}

/** Fills in a saved application, and returns the id of the card to show. */
function resume(progress: Progress): string {
  const { outcome, handover } = progress;
  decided = progress.decided;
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
async function apply(fields: FormData, isInApp: boolean): Promise<string> {
  const application = { applicant: fields.get("applicant") as string, bank: Number(fields.get("bank")) };
  if (isInApp) return offerApp(await call("/detour", application));
  if (extensionStatus() !== "ready") return resume(await call<Progress>("/handover", application));
  const card = await confirmWithBank(await call<Asked>("/applications", application), owner, asking.signal);
  if (isDecision(card)) decided = { outcome: card, applicant: application.applicant };
  return card;
}

async function offerApp({ signed, app }: Asked & RequestOptions): Promise<string> {
  const answer = await requestProof(signed, { app });
  element<HTMLAnchorElement>("open_app").href = ("appLink" in answer && answer.appLink) || "";
  return "app";
}

/** Takes the code with which the app has opened this page. */
async function comeBack(): Promise<void> {
  const code = new URLSearchParams(location.hash.slice(1)).get("back");
  if (code === null) return;
  history.replaceState(null, "", "/");
  show("sending");
  await conclude((await outwait<{ card: string }>("/detour/back", { code })).card);
}

/** The back end has the last word: another tab may have got a decision, or its reply may have been lost. */
async function catchUp(isFromOtherTab = false): Promise<void> {
  const progress = await call<Progress>("/outcome").catch(() => undefined);
  if (!progress?.outcome && !progress?.decided) return;
  const { outcome } = progress;
  decided = progress.decided;
  if (outcome === "approved" || outcome === "referred") {
    asking.abort();
    show(outcome);
  } else if (!button.disabled) {
    show(isFromOtherTab && outcome ? resume(progress) : shown);
  }
}

async function conclude(card: string): Promise<void> {
  show(card);
  otherTabs.postMessage("look again");
  await catchUp();
}

form.onsubmit = async (event) => {
  event.preventDefault();
  const fields = new FormData(form);
  asking = new AbortController();
  lockForm(true);
  show("asking");
  const card = await apply(fields, event.submitter?.id === "detour").catch(explain);
  lockForm(false);
  if (!asking.signal.aborted) await conclude(card);
};

otherTabs.onmessage = () => catchUp(true);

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
  restart.onclick = async () => conclude(await call("/handover/cancel", {}).then(() => "withdrawn", explain));
}

show(resume(JSON.parse(form.dataset.progress!) as Progress));
if (extensionStatus() !== "ready") {
  button.textContent = `Get a link to finish ${IS_PHONE ? "on a computer" : "in another browser"}`;
}
lockForm(false);
onhashchange = comeBack;
void comeBack();

void uploadUnsent(owner, () => show("sending")).then(async (card) => {
  if (!card) return;
  const progress = await outwait<Progress>("/outcome");
  if (shown !== "sending") return catchUp();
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
