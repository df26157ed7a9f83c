// How each bank's template is doing, from the proofs that came and the failures that borrowers reported.

import type { FailureReport } from "blindnotary";

import type { Bank } from "./settings.js";
import type { Application } from "./store.js";

const DAY_MS = 24 * 3600_000;

export interface Health {
  title: string;
  proofs: number;
  failures: Map<FailureReport["failure"], number>;
  /** Whether a failure has been reported since the last proof. */
  isFailing: boolean;
}

/** Of the last day. An application counts for one report at most, however often it was sent. */
export function healthOf({ title, template }: Bank, applications: Application[], nowMs: number): Health {
  const since = new Date(nowMs - DAY_MS).toISOString();
  const own = applications.filter((application) => application.template === template);
  const proofs = own.flatMap(({ decision }) => (decision && decision.at > since ? [decision] : []));
  const reports = own.flatMap(({ report }) => (report && report.at > since ? [report] : []));
  const failures: Health["failures"] = new Map();
  for (const { failure } of reports) failures.set(failure, (failures.get(failure) ?? 0) + 1);
  const isFailing = reports.some((report) => proofs.every((proof) => proof.at < report.at));
  return { title, proofs: proofs.length, failures, isFailing };
}
