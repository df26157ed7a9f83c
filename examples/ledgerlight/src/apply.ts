// The script of the borrower's page.

import { extensionStatus, requestProof, type SignedAsk } from "blindnotary/page";

const form = document.querySelector("form")!;
const button = form.querySelector("button")!;
const outcomes = document.querySelector<HTMLElement>("#outcomes")!;

function show(outcome: string): void {
  for (const card of outcomes.querySelectorAll<HTMLElement>(".card")) card.hidden = card.id !== outcome;
  form.hidden = outcome === "approved" || outcome === "referred";
}

async function call<Reply>(path: string, body?: BodyInit): Promise<Reply> {
  const response = await fetch(path, { method: body ? "POST" : "GET", body });
  if (!response.ok) throw new Error(await response.text());
  return (await response.json()) as Reply;
}

/** Resolves with the id of the card to show. */
async function apply(fields: FormData): Promise<string> {
  if (extensionStatus() !== "ready") return extensionStatus();
  const application = JSON.stringify({ applicant: fields.get("applicant"), bank: Number(fields.get("bank")) });
  const { reference, signed } = await call<{ reference: string; signed: SignedAsk }>("/applications", application);
  show("waiting");
  const answer = await requestProof(signed);
  if (answer.status === "shared") {
    return (await call<{ outcome: string }>(`/applications/${reference}/proof`, answer.proof)).outcome;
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
