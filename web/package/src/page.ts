// The marketplace's page's side of the extension. It needs no WebAssembly, and imports nothing.

import type { Departure } from "./generated/Departure.js";
import type { SignedAsk } from "./generated/SignedAsk.js";

export type { SignedAsk };

/**
 * - `ready`: the marketplace's extension is there.
 * - `not_installed`, `outdated`: offer to install or update it.
 * - `unsupported`: this browser can't run it, so offer your app, or to carry on at a desktop.
 */
export type ExtensionStatus = "ready" | "not_installed" | "outdated" | "unsupported";

/**
 * The kinds of failure that a borrower can choose to report. None depends on whether a bound was met.
 * - `login_not_seen`: the bank's pages didn't send what the template needs.
 * - `page_changed`: the bank's answer doesn't have the template's fields, or can't be read.
 * - `turned_away`: the bank refused the request, though it accepts the login from the browser.
 * - `tied_to_address`: it did so twice running, as it would if it tied each login to its IP address.
 * - `unsupported_bank`: the bank has only HTTP/2 or a cipher that no session has, or lets only browsers in.
 * - `bank_unavailable`: the bank is down or busy.
 * - `service_unavailable`: the notaries or the relays are down, busy or not set up for this bank.
 */
export const FAILURES = [
  "login_not_seen",
  "page_changed",
  "turned_away",
  "tied_to_address",
  "unsupported_bank",
  "bank_unavailable",
  "service_unavailable",
] as const;

/** What a borrower chose to tell the marketplace about a failure. It is their word, and proves nothing. */
export interface FailureReport {
  /** The template's hash. */
  template: string;
  failure: (typeof FAILURES)[number];
  /** Where the page departs from the template's shape, if that is the failure. */
  mismatch?: Departure;
  /** The id of the try that failed, for `blindnotary trace`. Extensions before 0.6.0 send none. */
  attempt?: string;
}

/** Without the borrower's `report`, `not_shared` doesn't say why: the page could find a balance by trying bounds. */
export type Answer =
  | { status: "shared"; proof: Uint8Array<ArrayBuffer> }
  | { status: "not_shared"; report?: FailureReport }
  | { status: Exclude<ExtensionStatus, "ready">; appLink?: string };

export interface RequestOptions {
  /** The oldest build of the marketplace's extension that will do, such as "1.2". */
  minVersion?: string;
  /** Withdraws an ask that has no answer yet. The answer is then `not_shared`. */
  signal?: AbortSignal;
  /**
   * Uploads a shared proof, and resolves once your back end has stored or refused it. An app keeps its copy until then.
   * If this rejects, so does `requestProof`, and an app answers the application's next ask with its copy.
   */
  deliver?: (proof: Uint8Array<ArrayBuffer>) => Promise<unknown>;
  /**
   * The URL scheme that your app has registered, and your page that asks for this application's proof there. Without
   * the extension, the answer then has an `appLink`. Anyone can forward it, so see `returnToBrowser`.
   */
  app?: { scheme: string; page: string };
}

/** The events on `document` that page and extension exchange. Each one's detail is JSON text. */
export const EVENTS = {
  hello: "blindnotary:hello",
  here: "blindnotary:here",
  ask: "blindnotary:ask",
  answer: "blindnotary:answer",
  cancel: "blindnotary:cancel",
  delivered: "blindnotary:delivered",
  leave: "blindnotary:leave",
} as const;

/** The version of those events. */
export const PROTOCOL = 1;

/** Whether `requestProof` would reach the extension. Only a top frame at one of its origins does. */
export function extensionStatus({ minVersion = "0" }: RequestOptions = {}): ExtensionStatus {
  let found: { protocol: number; version: string } | undefined;
  const stop = listen<typeof found>(EVENTS.here, (detail) => (found = detail));
  tell(EVENTS.hello, {});
  stop();
  if (!found) return runsExtensions(navigator.userAgent) ? "not_installed" : "unsupported";
  const isOlder = found.version.localeCompare(minVersion.replace(/(\.0+)+$/, ""), "en", { numeric: true }) < 0;
  return found.protocol < PROTOCOL || isOlder ? "outdated" : "ready";
}

/** Asks the borrower for a proof, and resolves when they share it or leave. A later call ends an earlier one. */
export async function requestProof(signed: SignedAsk, options: RequestOptions = {}): Promise<Answer> {
  if (typeof signed?.ask !== "string" || typeof signed.ticket !== "string") {
    throw new TypeError("requestProof takes the { ask, ticket } that signAsk returns");
  }
  const status = extensionStatus(options);
  if (status !== "ready") return { status, ...(options.app && { appLink: linkTo(options.app) }) };
  if (options.signal?.aborted) return { status: "not_shared" };
  const id = crypto.randomUUID();
  const answer = await ask(id, signed, options);
  if (answer.status !== "shared" || !options.deliver) return answer;
  try {
    await options.deliver(answer.proof);
  } catch (error) {
    tell(EVENTS.cancel, { id });
    throw error;
  }
  tell(EVENTS.delivered, { id });
  return answer;
}

function linkTo({ scheme, page }: NonNullable<RequestOptions["app"]>): string {
  return `${scheme}://blindnotary?page=${encodeURIComponent(new URL(page, location.href).href)}`;
}

/**
 * In your app, opens this page of yours in the phone's browser. Put a new code in its address, and let a proof that came
 * by an `appLink` count only once the browser that applied has sent that code.
 */
export function returnToBrowser(page: string): void {
  tell(EVENTS.leave, { url: new URL(page, location.href).href });
}

function ask(
  id: string,
  { ask, ticket, otherTickets }: SignedAsk,
  { signal, deliver }: RequestOptions,
): Promise<Answer> {
  return new Promise((resolve) => {
    function finish(answer: Answer): void {
      stop();
      signal?.removeEventListener("abort", withdraw);
      resolve(answer);
    }
    function withdraw(): void {
      finish({ status: "not_shared" });
      tell(EVENTS.cancel, { id });
    }
    const stop = listen<{ id: string; proof?: string; report?: FailureReport }>(
      EVENTS.answer,
      ({ proof, report, ...to }) => {
        if (to.id !== id) return;
        if (proof === undefined) finish({ status: "not_shared", ...(report && { report }) });
        else finish({ status: "shared", proof: Uint8Array.from(atob(proof), (byte) => byte.charCodeAt(0)) });
      },
    );
    signal?.addEventListener("abort", withdraw);
    tell(EVENTS.ask, { id, signed: { ask, ticket, otherTickets }, confirms: deliver !== undefined });
  });
}

/** Firefox everywhere but on iOS, and Chromium's family on a desktop. */
function runsExtensions(agent: string): boolean {
  // With "Desktop site", Android calls itself Linux, but is still worked by a finger.
  const isPhone = /Android|Mobile/.test(agent) || (/Linux/.test(agent) && matchMedia("(pointer: coarse)").matches);
  return /\bFirefox\//.test(agent) || (/Chrome\//.test(agent) && !isPhone);
}

/** @internal */
export function tell(name: string, detail: object): void {
  document.dispatchEvent(new CustomEvent(name, { detail: JSON.stringify(detail) }));
}

/** @internal Returns what stops the listening. */
export function listen<Detail>(name: string, hear: (detail: Detail) => void): () => void {
  const listener = (event: Event) => hear(JSON.parse(String((event as CustomEvent).detail)) as Detail);
  document.addEventListener(name, listener);
  return () => document.removeEventListener(name, listener);
}
