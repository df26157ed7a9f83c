// The package's types. Those in generated/ come from the Rust types, with their comments, at each build.

import type { Choices as AllChoices } from "./generated/Choices.js";
import type { DiscloseOptions } from "./generated/DiscloseOptions.js";
import type { FailureFacts } from "./generated/FailureFacts.js";
import type { ProofFacts } from "./generated/ProofFacts.js";
import type { Report } from "./generated/Report.js";
import type { Secrets } from "./generated/Secrets.js";
import type { Step } from "./generated/Step.js";
import type { VerifyOptions as AllVerifyOptions } from "./generated/VerifyOptions.js";

export type { Advice } from "./generated/Advice.js";
export type { AlsoShown } from "./generated/AlsoShown.js";
export type { Change } from "./generated/Change.js";
export type { ConsentItem } from "./generated/ConsentItem.js";
export type { FailureFacts } from "./generated/FailureFacts.js";
export type { Finding } from "./generated/Finding.js";
export type { HeaderReport as Header } from "./generated/HeaderReport.js";
export type { IgnoredName } from "./generated/IgnoredName.js";
export type { Party } from "./generated/Party.js";
export type { Piece } from "./generated/Piece.js";
export type { ResponseReport as ResponseView } from "./generated/ResponseReport.js";
export type { RowReport as Transaction } from "./generated/RowReport.js";
export type { Secrets };
export type { SessionReport as SessionView } from "./generated/SessionReport.js";
export type { TableReport as Table } from "./generated/TableReport.js";
export type { TrustFile } from "./generated/TrustFile.js";

/** The request to notarize. `Connection: close` and `Accept-Encoding: identity` are always sent. */
export interface PageRequest {
  url: string;
  /** GET by default, or POST with a body. */
  method?: string;
  /** Whether sending it twice is harmless. Without this, only GET and HEAD are ever sent twice. */
  repeatable?: boolean;
  headers?: Iterable<readonly [string, string]> | Record<string, string>;
  body?: string | ArrayBuffer | ArrayBufferView;
}

/** What a proof shows. Name at least one thing: the rest, the login and the query's values stay hidden. */
export type Disclosure = Partial<DiscloseOptions>;

/** The little that a template leaves to the borrower. */
export type Choices = Partial<AllChoices>;

export interface Progress {
  step: Step;
  /** A sentence for a status line. Show it as text. */
  message: string;
}

export interface FleetOptions {
  /** The text of `client.toml`, or for a template with `fleets` that of each fleet. */
  config: string | string[];
  /**
   * Relays' `ws://` or `wss://` URLs. If one fails or is slow, the next is tried.
   * By default a browser uses those in `config`, and Node uses plain TCP.
   */
  relay?: string | string[];
  /** PEM certificates of the authorities to trust, in place of Mozilla's list. */
  cacert?: string;
  /** In Node without a relay: the address at which to dial a `HOST:PORT`. */
  resolve?: Record<string, string>;
  /** Dial only these `HOST:PORT` addresses. */
  notaries?: string[];
  /** How long to wait for room while the notaries refuse, or the relays. The default is 60. */
  retrySeconds?: number;
  onProgress?: (progress: Progress) => void;
  /**
   * Is given the capture whenever it changes, once a request that can't be repeated has its answer, and nothing if that
   * answer turns out to refuse the login. Store it until the call has ended, and a program that is killed loses no
   * proof: see `finishCapture`. It holds the login. A promise that it returns is awaited for up to five seconds.
   */
  onCapture?: (capture?: Uint8Array) => unknown;
  /**
   * Aborting closes the connections, and rejects with the signal's reason. But a request that can't be repeated, and
   * has left, is first seen through. The call then gives its proof, or a `BlindnotaryError` with the `capture`.
   */
  signal?: AbortSignal;
}

export interface PrepareOptions extends FleetOptions {
  /** An address at the server, which is then asked what TLS it speaks. Without it, the set-up may be wasted. */
  url?: string;
  /** The longest request that the session can carry. The default is 2048, and the limit 32768. */
  requestBytes?: number;
}

/** A session whose heavy set-up is done. It serves one `prove`. */
export interface Prepared {
  /** Frees the notary, if the session won't be used. */
  close(): void;
}

export interface Counted {
  /**
   * How many sessions this login has lost, at all the servers that it reaches. Give the count so far, and the result or
   * the error has the new one. Without it, any loss advises a new login.
   */
  sessionsLost?: number;
}

export interface Losses {
  /** Your word on what the requests hide: three sessions may fail if it is `random`, and one if `guessable`. */
  secrets?: Secrets;
  /**
   * With `sessionsLost`: hears what that count would be if the call ended now, before each session in which a notary
   * could test a guess and again after it. Store the number, and give it with the login next time. If it returns
   * a promise, the sessions wait for that, for as long as their server does. If it throws or rejects before
   * a session, the call ends with that error.
   */
  onSessionsLost?: (count: number) => unknown;
}

export interface ProveOptions extends FleetOptions, Disclosure, Counted, Losses {
  /** If it has lapsed or is too small, a new session takes its place. */
  prepared?: Prepared;
  /** Text to tie the proof to, such as a loan application's number. */
  bind?: string;
  /** Follow redirects on the same host. */
  followRedirects?: boolean;
}

/** The options of `blindnotary verify`. Give one of `template` with `bind`; `url`; or `server` with `inspect`. */
export interface VerifyOptions extends Partial<Omit<AllVerifyOptions, "trust">> {
  /** The text of `trust.json`, or of several. */
  trust: string | string[];
}

/**
 * All that a proof shows, as `blindnotary verify --json` prints it, starting with its first session.
 * Its texts are other people's: never use them as HTML.
 */
export interface Verified extends Report {
  /**
   * The exact bytes of the first response's body, if `verify` found all of them shown. Take a PDF or a picture
   * from here: `response.body` is decoded as text, for display.
   */
  body?: Uint8Array<ArrayBuffer>;
}

export interface Disclosed {
  /** The file for the lender. */
  proof: Uint8Array<ArrayBuffer>;
  /** What the lender will see. */
  view: Verified;
}

export interface Proved extends Disclosed, Omit<ProofFacts, "view"> {
  /** For `disclose`. It holds the session's keys, and so the login. */
  capture: Uint8Array<ArrayBuffer>;
}

export class BlindnotaryError extends Error implements FailureFacts {
  override name = "BlindnotaryError";
  declare readonly kind: string;
  declare readonly party: FailureFacts["party"];
  declare readonly advice: FailureFacts["advice"];
  declare readonly retryAfterMs?: number;
  declare readonly reason?: string;
  declare readonly field?: string;
  declare readonly mismatch?: FailureFacts["mismatch"];
  declare readonly tells?: string;
  declare readonly attempt?: string;
  declare readonly changes?: FailureFacts["changes"];
  declare readonly mistakes?: FailureFacts["mistakes"];
  declare readonly sessionsLost?: number;

  constructor(message: string, facts: FailureFacts, capture?: Uint8Array) {
    super(message);
    Object.assign(this, facts);
    this.#capture = capture;
  }

  // Private, so that logging the error doesn't log the login.
  readonly #capture: Uint8Array | undefined;

  /** The attested session, if only its disclosure failed or was aborted. `disclose` can try other selectors on it. */
  get capture(): Uint8Array | undefined {
    return this.#capture;
  }
}
