// The script of the borrower's page.

import { extensionStatus, requestProof, type SignedAsk } from "blindnotary/page";

const CALL_MS = 20_000;
const UPLOAD_MS = 300_000;
const PAUSE_MS = 1000;
/** What a proxy answers while the back end is away. */
const AWAY = [502, 503, 504];

const form = document.querySelector("form")!;
const button = form.querySelector("button")!;
const outcomes = document.querySelector<HTMLElement>("#outcomes")!;

function show(outcome: string): void {
  for (const card of outcomes.querySelectorAll<HTMLElement>(".card")) card.hidden = card.id !== outcome;
  form.hidden = outcome === "approved" || outcome === "referred";
}

async function replyOf<Reply>(response: Response): Promise<Reply> {
  if (!response.ok) throw new Error(await response.text());
  return (await response.json()) as Reply;
}

async function call<Reply>(path: string, body?: BodyInit): Promise<Reply> {
  return replyOf(await fetch(path, { method: body ? "POST" : "GET", body, signal: AbortSignal.timeout(CALL_MS) }));
}

/** This page has the only copy of the proof, so it outwaits a restart. The back end takes no proof twice. */
async function upload(path: string, proof: BodyInit): Promise<{ outcome: string }> {
  const signal = AbortSignal.timeout(UPLOAD_MS);
  for (;;) {
    const response = await fetch(path, { method: "POST", body: proof, signal }).catch(() => signal.throwIfAborted());
    // An earlier try was decided, and its reply was lost.
    if (response?.status === 409) return call("/outcome");
    if (response && !AWAY.includes(response.status)) return replyOf(response);
    await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
  }
}

/** Resolves with the id of the card to show. */
async function apply(fields: FormData): Promise<string> {
  if (extensionStatus() !== "ready") return extensionStatus();
  const application = JSON.stringify({ applicant: fields.get("applicant"), bank: Number(fields.get("bank")) });
  const { reference, signed } = await call<{ reference: string; signed: SignedAsk }>("/applications", application);
  show("waiting");
  const answer = await requestProof(signed);
  if (answer.status === "shared") {
    show("sending");
    return (await upload(`/applications/${reference}/proof`, answer.proof)).outcome;
  }
  if (answer.status !== "not_shared" || !answer.report) return answer.status;
  await call(`/applications/${reference}/report`, JSON.stringify(answer.report));
  return "reported";
}

/** The back end has the last word: another tab may have got the loan, or its reply may have been lost. */
async function loanOr(card: string): Promise<string> {
  const { outcome } = await call<{ outcome?: string }>("/outcome").catch(() => ({ outcome: undefined }));
  return outcome === "approved" || outcome === "referred" ? outcome : card;
}

form.onsubmit = async (event) => {
  event.preventDefault();
  // A second ask would end the first.
  button.disabled = true;
  const card = await apply(new FormData(form)).catch((error: unknown) => (console.warn(error), "failed"));
  show(await loanOr(card));
  button.disabled = false;
};
show(outcomes.dataset.decided || extensionStatus());
button.disabled = false;
