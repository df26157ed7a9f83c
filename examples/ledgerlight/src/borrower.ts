// What the borrower's two pages share: their cards, and getting a proof from the extension to the back end.

import { requestProof, type SignedAsk } from "blindnotary/page";

import type { Progress } from "./replies.js";

const CALL_MS = 20_000;
const UPLOAD_MS = 300_000;
const PAUSE_MS = 1000;
/** The browser keeps each proof here, under its upload's address, until the back end has answered. */
const OUTBOX = "unsent proofs";

/** The back end's refusal of a request, in words for the borrower. */
class Refusal extends Error {}

export function element<Kind extends HTMLElement = HTMLElement>(id: string): Kind {
  return document.getElementById(id) as Kind;
}

/** Shows the card with this id, and no other. */
export function showCard(id: string): void {
  for (const card of element("outcomes").querySelectorAll<HTMLElement>(".card")) {
    const isNew = card.hidden && card.id === id;
    card.hidden = card.id !== id;
    if (isNew) card.scrollIntoView({ block: "nearest" });
  }
}

/** The id of the card that explains an error. */
export function explain(error: unknown): string {
  console.warn(error);
  if (!(error instanceof Refusal)) return "failed";
  element("cause").textContent = error.message;
  return "refused";
}

export function pause(): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
}

async function replyOf<Reply>(response: Response): Promise<Reply> {
  if (!response.ok) throw new (response.status < 500 ? Refusal : Error)(await response.text());
  return (await response.json()) as Reply;
}

export async function call<Reply>(path: string, fields?: object): Promise<Reply> {
  const request = fields && { method: "POST", body: JSON.stringify(fields) };
  return replyOf(await fetch(path, { ...request, signal: AbortSignal.timeout(CALL_MS) }));
}

/** A browser that can't store still uploads. */
async function inOutbox<Result>(use: (outbox: Cache) => Promise<Result>): Promise<Result | undefined> {
  try {
    return await use(await caches.open(OUTBOX));
  } catch {
    return undefined;
  }
}

/** Outwaits a back end that is away, which takes no proof twice. Resolves with the id of the card to show. */
async function upload(address: string, proof: BodyInit): Promise<string> {
  showCard("sending");
  for (const signal = AbortSignal.timeout(UPLOAD_MS); !signal.aborted; await pause()) {
    let response = await fetch(address, { method: "POST", body: proof, signal }).catch(() => undefined);
    // An earlier try was decided and its reply was lost, or another tab has got the loan.
    if (response?.status === 409) {
      response = await fetch(address.replace(/proof$/, "outcome"), { signal }).catch(() => undefined);
    }
    if (!response || response.status >= 500) continue;
    await inOutbox((outbox) => outbox.delete(address));
    return (await replyOf<Progress>(response)).outcome ?? "failed";
  }
  return "unsent";
}

/** Uploads the proofs that an earlier visit couldn't. Resolves with the id of the card to show, if there were any. */
export async function uploadUnsent(): Promise<string | undefined> {
  let card;
  for (const { url } of (await inOutbox((outbox) => outbox.keys())) ?? []) {
    const proof = await inOutbox(async (outbox) => (await outbox.match(url))?.arrayBuffer());
    if (proof) card = await upload(url, proof).catch(explain);
  }
  return card;
}

/** The back end's word to go ahead with an application. */
export interface Asked {
  reference: string;
  signed: SignedAsk;
}

/** Asks the extension, and delivers its answer. Resolves with the id of the card to show. */
export async function confirmWithBank({ reference, signed }: Asked, signal?: AbortSignal): Promise<string> {
  showCard("waiting");
  const answer = await requestProof(signed, { signal });
  if (answer.status === "shared") {
    const address = `/applications/${reference}/proof`;
    await inOutbox((outbox) => outbox.put(address, new Response(answer.proof)));
    return upload(address, answer.proof);
  }
  if (answer.status !== "not_shared" || !answer.report) return answer.status;
  await call(`/applications/${reference}/report`, answer.report);
  return "reported";
}
