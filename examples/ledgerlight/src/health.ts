// How each bank's template is doing, from the proofs that came and the failures that borrowers reported.

import type { FailureReport } from "blindnotary";

import type { Accepted } from "./amendments.js";
import { isProved, NOT_VALID, type Outcome, type Store } from "./store.js";

const DAY_MS = 24 * 3600_000;

export interface Health {
  title: string;
  /** A template that has been replaced has none. */
  file?: string;
  template: string;
  /**
   * - `broken`: since the last valid proof, a borrower has reported that the page doesn't fit the template, or has
   *   sent a proof that no amendment can make valid.
   * - `changed`: proofs wait for an amendment.
   * - `failing`: another failure has been reported since the last valid proof.
   */
  state: "broken" | "changed" | "failing" | "working" | "quiet";
  /** What became of the valid proofs. */
  outcomes: Map<Outcome, number>;
  failures: Map<FailureReport["failure"], number>;
  /** Where the reported pages depart from the template. */
  mismatches: Map<string, number>;
  /** How many proofs no amendment can make valid. */
  invalid: number;
  /** How many proofs wait for an amendment, however old they are. */
  waiting: number;
  accepted: Accepted[];
}

/** Of the last day. An application counts for one report at most, however often it was sent. */
export function healthOf(
  { title, file, template }: Pick<Health, "title" | "file" | "template">,
  store: Store,
  accepted: Accepted[],
): Health {
  const since = new Date(store.now() - DAY_MS).toISOString();
  const own = store.all().filter((application) => application.template === template);
  const decisions = own.flatMap(({ decision }) => (decision && decision.at > since ? [decision] : []));
  const proofs = decisions.filter((decision) => isProved(decision) && !decision.warnings?.length);
  const invalid = decisions.filter(({ referral, reason }) => (referral ?? reason) === NOT_VALID);
  const isLatest = ({ at }: { at: string }): boolean => proofs.every((proof) => proof.at < at);
  const reports = own.flatMap(({ report }) => (report && report.at > since ? [report] : []));
  const waiting = own.filter((it) => store.awaitsAmendment(it)).length;
  const latest = reports.filter(isLatest);
  const states = [
    ["broken", latest.some(({ failure }) => failure === "page_changed") || invalid.some(isLatest)],
    ["changed", waiting > 0],
    ["failing", latest.length > 0],
    ["working", proofs.length > 0],
  ] as const;
  return {
    title,
    file,
    template,
    state: states.find(([, holds]) => holds)?.[0] ?? "quiet",
    outcomes: counted(proofs.map(({ outcome }) => outcome)),
    failures: counted(reports.map(({ failure }) => failure)),
    mismatches: counted(reports.flatMap(({ mismatch }) => (mismatch ? `${mismatch.place} (${mismatch.kind})` : []))),
    invalid: invalid.length,
    waiting,
    accepted,
  };
}

function counted<Item>(items: Item[]): Map<Item, number> {
  const counts = new Map<Item, number>();
  for (const item of items) counts.set(item, (counts.get(item) ?? 0) + 1);
  return counts;
}
