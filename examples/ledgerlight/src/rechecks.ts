// Verifying kept proofs again, once the amendments that they were verified under have changed.

import { setTimeout as sleep } from "node:timers/promises";

import { amended, digestsOf } from "./amendments.js";
import { settle, verified } from "./proofs.js";
import type { Site } from "./settings.js";
import { type Application, restsOnAmendments, type Store } from "./store.js";

/** Verifying keeps this thread busy, so other requests get this long after each proof. */
const PAUSE_MS = 50;

type Result = "decided" | "waiting" | "refused" | "marked" | "unchanged";

export class Rechecks {
  #last: Promise<unknown> = Promise.resolve();

  constructor(
    readonly site: Site,
    readonly store: Store,
  ) {}

  /**
   * Verifies each proof whose amendments have changed, and says how that went. With `isThorough`, it takes every waiting
   * proof too, since a notary may have been revoked. A run that a crash cut short is finished by the next.
   */
  run(isThorough = false): Promise<string> {
    const run = this.#last.then(() => this.#run(isThorough));
    this.#last = run.catch(() => undefined);
    return run;
  }

  async #run(isThorough: boolean): Promise<string> {
    const { store } = this;
    const counts = { decided: 0, waiting: 0, refused: 0, marked: 0, unchanged: 0 };
    const inForce = new Map<string, string[]>();
    // The oldest comes first, as it would have without the change.
    for (const { reference, template } of store.all().reverse()) {
      const application = store.find(reference)!;
      const waits = store.awaitsAmendment(application);
      if (!waits && !restsOnAmendments(application.decision)) continue;
      if (!inForce.has(template)) inForce.set(template, digestsOf(await amended(this.site, store, template)));
      if (isOutdated(application, inForce.get(template)!) || (waits && isThorough)) {
        counts[await this.one(reference)]++;
        await sleep(PAUSE_MS);
      } else if (waits) counts.waiting++;
    }
    const marked = counts.marked > 0 ? ` Loans whose proofs no longer hold: ${counts.marked}.` : "";
    return `Decided: ${counts.decided}. Still waiting: ${counts.waiting}. No longer accepted: ${counts.refused}.${marked}`;
  }

  /** Verifies one application's proof. If that no longer holds, a loan is marked and a referral is undone. */
  async one(reference: string): Promise<Result> {
    const { site, store } = this;
    const before = store.find(reference)!;
    const arrived = before.decision?.arrived ?? before.change?.arrived ?? before.decision?.at;
    const proof = store.proofOf(before);
    const report = await verified(site, store, before, proof, arrived ?? new Date(store.now()).toISOString());
    const application = store.find(reference)!;
    const { change, decision } = application;
    // Its applicant or an officer may have acted meanwhile.
    if (change !== before.change || decision !== before.decision) return this.one(reference);
    if (!store.awaitsAmendment(application) && !restsOnAmendments(decision)) return "unchanged";

    const holds = !("refusal" in report) && report.valid;
    if (decision && (holds || decision.outcome === "approved")) {
      const open = "refusal" in report ? [] : (report.changes ?? []).filter((it) => it.standing !== "accepted");
      const withdrawn = open.map(({ sentence }) => `No longer accepted: ${sentence}`);
      const warnings = "refusal" in report ? [report.refusal] : withdrawn;
      store.decide({ ...application, verifiedUnder: report.under }, { ...decision, warnings });
      return holds ? "unchanged" : "marked";
    }
    const undecided = { ...application, decision: undefined };
    const taken = "refusal" in report ? report : settle(store, undecided, proof, report);
    if (!("refusal" in taken)) return taken.outcome === "changed" ? "waiting" : "decided";
    store.sendBack(undecided, taken.refusal);
    return "refused";
  }
}

/** A further amendment can't undo a valid proof, and matters only to one that isn't valid. */
function isOutdated({ verifiedUnder, decision }: Application, inForce: string[]): boolean {
  if (!verifiedUnder || verifiedUnder.some((it) => !inForce.includes(it))) return true;
  const isValid = decision && !decision.warnings?.length;
  return !isValid && inForce.some((it) => !verifiedUnder.includes(it));
}
