// What the scripts in page/ and the app say to each other, as JSON.

import type { BodyFilter, FlowAction, SeenRequest } from "blindnotary/host";
import type { SignedAsk } from "blindnotary/page";

/** React Native has no secure random numbers, so each action brings a new secret from the prover. */
export type FromProver = { ready: true } | { action: FlowAction; secret: string } | { broken: string };

/** What the script in the bank's pages is given. */
export interface Watching {
  secret: string;
  sites: string[];
  bodies: BodyFilter[];
}

/** The word of the bank's page, which can forge any of it. */
export type Report =
  | { type: "arrived"; url: string; referrer: string; status: number; headers: [string, string][] }
  | ({ type: "sent"; id: string; isForm: boolean; hasCookies: boolean } & SeenRequest)
  | { type: "framed"; url: string }
  | { type: "answered"; id: string; status: number };

/** A job for an empty page at one of the bank's origins. */
export type Errand = { type: "fetch"; request: SeenRequest; timeoutMs: number } | { type: "wipe" };

export type FromMarketplace =
  | { type: "ask"; id: string; signed: SignedAsk }
  | { type: "leave"; id: string; url: string }
  | { type: "cancel" | "gone" | "got"; id: string };

/** The origin of a web address. React Native's `URL` doesn't parse as browsers do, so only plain hosts pass. */
export function originOf(url: string): string | undefined {
  return /^https?:\/\/[a-z0-9._-]+(:\d+)?(?=[/?#]|$)/.exec(url)?.[0];
}

/** The page at `origin` that an `appLink` of `requestProof` names, if `link` is one. */
export function linkedPage(link: string | null, origin: string): string | undefined {
  const [, encoded = ""] = /^[a-z0-9+.-]+:\/\/blindnotary\/?\?page=([^&#]*)$/.exec(link ?? "") ?? [];
  try {
    return [decodeURIComponent(encoded)].find((page) => originOf(page) === origin);
  } catch {
    return undefined;
  }
}

/** Which of `sites` an HTTPS address is on. */
export function siteAmong(sites: string[], url: string): string | undefined {
  const host = /^https:\/\/([^:]+)/.exec(originOf(url) ?? "")?.[1];
  return sites.find((site) => host === site || host?.endsWith(`.${site}`));
}

/** A script that gives `message` to the `hear` of one of this package's pages. */
export function telling(message: unknown): string {
  return `window.blindnotaryHear(${JSON.stringify(JSON.stringify(message))}); true;`;
}

/** One of the scripts in page/, with its `given` where no other script can read it. */
export function withGiven(script: string, given: unknown): string {
  return `(function (given) { "use strict"; ${script} })(${JSON.stringify(given)}); true;`;
}
