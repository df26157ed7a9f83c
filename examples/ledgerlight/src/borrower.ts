// What the borrower's two pages share: their cards, and getting a proof from the extension to the back end.

import { requestProof, type SignedAsk } from "blindnotary/page";

import type { Progress, Told } from "./replies.js";

const CALL_MS = 10_000;
const UPLOAD_MS = 300_000;
const PAUSE_MS = 1000;
/** A card can appear between the two taps of a double tap, so its "Start again" waits this long. */
const ARMING_MS = 700;
/** The browser keeps each proof here, under its upload's address, until the back end has stored or refused it. */
const OUTBOX = "unsent proofs";

/** The back end's refusal of a request, in words for the borrower. */
class Refusal extends Error {}

/** A request got no answer, which may be the fault of either end. */
class Unanswered extends Error {}

/** The back end stayed away for as long as a page tries. */
class Unsent extends Error {}

export function element<Kind extends HTMLElement = HTMLElement>(id: string): Kind {
  return document.getElementById(id) as Kind;
}

/** Shows the cards with these ids, and no others. */
export function showCard(...ids: (string | undefined)[]): void {
  for (const card of element("outcomes").querySelectorAll<HTMLElement>(".card")) {
    const wasHidden = card.hidden;
    card.hidden = !ids.includes(card.id);
    if (card.hidden || !wasHidden) continue;
    card.scrollIntoView({ block: "nearest" });
    for (const restart of card.querySelectorAll<HTMLButtonElement>(".restart")) {
      restart.disabled = true;
      setTimeout(() => (restart.disabled = false), ARMING_MS);
    }
  }
}

/** Says on the cards whose application they are about. */
export function nameApplicant(name: string): void {
  for (const place of document.querySelectorAll(".applicant")) place.textContent = name;
}

/** Whether this card is a decision, or says that an officer will make one. */
export function isDecision(card: string | undefined): card is Told {
  return ["approved", "referred", "declined", "declined_by_officer"].some((it) => it === card);
}

/** The id of the card that explains an error. */
export function explain(error: unknown): string {
  console.warn(error);
  if (error instanceof Unsent) return "unsent";
  if (error instanceof Unanswered) return navigator.onLine ? "unanswered" : "offline";
  if (!(error instanceof Refusal)) return "failed";
  element("cause").textContent = error.message;
  return "refused";
}

export function pause(): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
}

export async function replyOf<Reply>(response: Response): Promise<Reply> {
  if (!response.ok) throw new (response.status < 500 ? Refusal : Error)(await response.text());
  return (await response.json()) as Reply;
}

export async function call<Reply>(path: string, fields?: object): Promise<Reply> {
  const request = fields && { method: "POST", body: JSON.stringify(fields) };
  const response = await fetch(path, { ...request, signal: AbortSignal.timeout(CALL_MS) }).catch((cause: unknown) => {
    throw new Unanswered(path, { cause });
  });
  return replyOf(response);
}

/** Asks until the back end answers, since its silence doesn't mean that it has no news. */
export async function outwait<Reply>(path: string, fields?: object): Promise<Reply> {
  for (; ; await pause()) {
    const reply = await call<Reply>(path, fields).catch(() => undefined);
    if (reply) return reply;
  }
}

/** A browser that can't store still uploads. */
async function inOutbox<Result>(use: (outbox: Cache) => Promise<Result>): Promise<Result | undefined> {
  try {
    return await use(await caches.open(OUTBOX));
  } catch {
    return undefined;
  }
}

/** Outwaits a back end that is away, which takes no proof twice. Resolves with that back end's own answer. */
export async function upload(address: string, proof: BodyInit): Promise<Response> {
  for (const signal = AbortSignal.timeout(UPLOAD_MS); !signal.aborted; await pause()) {
    const response = await fetch(address, { method: "POST", body: proof, signal }).catch(() => undefined);
    if (!response?.headers.has("Proof-Settled")) continue;
    await inOutbox((outbox) => outbox.delete(address));
    return response;
  }
  throw new Unsent();
}

/**
 * Uploads the proofs that earlier visits couldn't, whoever shared them. If any is this `owner`'s, it resolves with the
 * id of the card to show unless the back end now has news. That is never a decision.
 */
export async function uploadUnsent(owner: string, onSending: () => void): Promise<string | undefined> {
  const own: Promise<boolean>[] = [];
  for (const { url } of (await inOutbox((outbox) => outbox.keys())) ?? []) {
    const proof = await inOutbox(async (outbox) => (await outbox.match(url))?.arrayBuffer());
    if (!proof) continue;
    const whose = await inOutbox(async (outbox) => (await outbox.match(url))?.headers.get("Owner"));
    const isSettled = upload(url, proof).then(Boolean, () => false);
    if (whose === owner) own.push(isSettled);
  }
  if (own.length === 0) return undefined;
  onSending();
  return (await Promise.all(own)).every(Boolean) ? "again" : "unsent";
}

/** The back end's word to go ahead with an application. */
export interface Asked {
  reference: string;
  signed: SignedAsk;
}

/** Asks the extension, and delivers its answer. Resolves with the id of the card to show. */
export async function confirmWithBank(
  { reference, signed }: Asked,
  owner: string,
  signal?: AbortSignal,
): Promise<string> {
  const application = `/applications/${reference}`;
  let settled: Response | undefined;
  async function deliver(proof: BodyInit): Promise<void> {
    // An earlier proof for this application may still be in the outbox.
    const address = `${application}/proof?${crypto.randomUUID()}`;
    await inOutbox((outbox) => outbox.put(address, new Response(proof, { headers: { Owner: owner } })));
    showCard("sending");
    settled = await upload(address, proof);
  }
  showCard("waiting");
  const answer = await requestProof(signed, { signal, deliver });
  if (settled) {
    // With 409, an earlier try was decided and its reply was lost, or the application has ended meanwhile.
    const reply = settled.status === 409 ? call<Progress>(`${application}/outcome`) : replyOf<Progress>(settled);
    return (await reply).outcome ?? "failed";
  }
  if (answer.status !== "not_shared" || !answer.report) return answer.status;
  await call(`${application}/report`, answer.report);
  return "reported";
}
