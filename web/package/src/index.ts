// Proving and verifying.

import { checkEngine } from "./engine.js";
import { attemptOf, keep, split, take, withFleet } from "./fleet.js";
import { bytes, call, encode, encodeDemands, rust, text, unpack } from "./module.js";
import type {
  Change,
  Choices,
  Disclosed,
  Disclosure,
  FleetOptions,
  PageRequest,
  Prepared,
  PrepareOptions,
  Proved,
  ProveOptions,
  TrustFile,
  Verified,
  VerifyOptions,
} from "./types.js";
import { delegate, offline } from "./workers.js";

export * from "./ask.js";
export * from "./flow.js";
export * from "./host.js";
export { init } from "./module.js";
export {
  type Answer,
  type ExtensionStatus,
  type FailureReport,
  extensionStatus,
  FAILURES,
  requestProof,
  type SignedAsk,
} from "./page.js";
export { LoginSignal, type SignalOptions } from "./signal.js";
export * from "./templates.js";
export * from "./types.js";

/** Checks a proof, offline. It rejects unless the proof is genuine and meets every option and default. */
export function verify(
  proof: Uint8Array,
  options: VerifyOptions & { template: string },
): Promise<Verified & { [Name in "template" | "sessions"]: NonNullable<Verified[Name]> }>;
export function verify(proof: Uint8Array, options: VerifyOptions): Promise<Verified>;
export function verify(proof: Uint8Array, options: VerifyOptions): Promise<Verified> {
  return call(() => {
    checkEngine();
    const demands = encodeDemands(options);
    return offline({ task: "verify", file: bytes(proof, "proof"), text: demands });
  });
}

/**
 * Accepts one of the `changes` for which `verify` refused a proof, in every proof of this template. `key` is your online
 * key, in PEM. Keep the result, and give it to `verify` among `amendments`, with that key's public half in `amendKeys`.
 */
export function amend(template: string, { place, name }: Pick<Change, "place" | "name">, key: string): Promise<string> {
  return call(() => rust.amend(text(template, "the template"), place, name, text(key, "the key")));
}

/** The changes that an amendment accepts. It rejects one that `verify` would. */
export function readAmendment(template: string, amendment: string, amendKeys: string[] = []): Promise<Change[]> {
  const read = () => rust.read_amendment(text(template, "the template"), text(amendment, "the amendment"), amendKeys);
  return call(() => JSON.parse(read()) as Change[]);
}

/**
 * The host that a proof names, for a person to judge. Anyone can run a server and prove its pages,
 * so a program should tell `verify` what it expects instead.
 */
export function namedServer(proof: Uint8Array, trust: string | string[]): Promise<string> {
  return call(() => rust.named_server(bytes(proof, "proof"), [trust].flat()));
}

/** Says which fleet a `trust.json` is of, and how old it is. It rejects a file that `verify` would. */
export function readTrust(trust: string): Promise<TrustFile> {
  return call(() => JSON.parse(rust.read_trust(text(trust, "the trust file"))) as TrustFile);
}

/** Joins two trust files of one fleet, so that the older undoes no revocation of the newer. */
export function mergeTrust(one: string, other: string): Promise<string> {
  return call(() => rust.merge_trust(text(one, "the trust file"), text(other, "the trust file")));
}

/** Makes another proof from a capture, offline. A template's capture takes only `Choices`. */
export function disclose(capture: Uint8Array, options: Disclosure | Choices): Promise<Disclosed> {
  return call(() => offline({ task: "disclose", text: encode(options), file: bytes(capture, "capture") }));
}

/**
 * Gets from the log any attestation that a capture lacks, and gives the capture for `disclose`. It sends nothing to the
 * bank. An error's capture lacks one if the session's last reply was lost.
 */
export function finishCapture(capture: Uint8Array, options: FleetOptions): Promise<Uint8Array> {
  return withFleet(options, ({ link }) => rust.finish_capture(link, bytes(capture, "capture")));
}

/**
 * Does the heavy part of a session ahead of time, such as while the borrower logs in. If the fleet has no room to
 * spare, it resolves after about a second all the same, and the proof starts from cold.
 */
export function prepare(options: PrepareOptions): Promise<Prepared> {
  return withFleet(options, async ({ link, attempt }, others) =>
    keep(await rust.prepare(link, encode(others)), attempt),
  );
}

/** Fetches a page through a notary, and returns a proof that has passed the verifier. */
export function prove(request: PageRequest, options: ProveOptions): Promise<Proved> {
  return withFleet(
    options,
    async ({ link, beforeFetching, halt, counting, turn }, { prepared, onSessionsLost, ...others }) => {
      const order = [...split(request), encode(others)] as const;
      await beforeFetching();
      const store = counting.storing(onSessionsLost, halt);
      const outcome = await rust.prove(link, ...order, take(prepared), store, delegate(turn));
      const { fields, ...files } = unpack<Omit<Proved, "proof" | "capture">>(outcome);
      return { ...fields, ...files };
    },
    undefined,
    attemptOf(options?.prepared),
  );
}
