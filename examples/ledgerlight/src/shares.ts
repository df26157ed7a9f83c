// What becomes of each bank's attempts, and whether that has shifted. journal/many-banks.md has the thresholds' reasons.

import { type Application, isProved } from "./store.js";

const HOUR_MS = 3600_000;
/** A busy bank shows a shift within the hour, and a small one within the day. */
const SPANS = { hour: HOUR_MS, day: 24 * HOUR_MS };
/** Each span is compared with the week before it. */
const USUAL_MS = 7 * 24 * HOUR_MS;
/** How long an ask works. */
const ASK_MS = 15 * 60_000;
/** An alarm needs a share to rise this much, and chance alone to do that this rarely. */
const LEAST_RISE = 0.1;
const MOST_CHANCE = 1e-5;

/** `failed` is a failure that the borrower reported. `silent` is an ask that ran out with no proof and no report. */
export const KINDS = ["valid", "changed", "failed", "silent"] as const;
export type Kind = (typeof KINDS)[number];
export type Counts = Record<Kind | "all", number>;

export interface Shift {
  kind: Kind;
  span: keyof typeof SPANS;
  share: number;
  usual: number;
}

export interface Shares {
  hour: Counts;
  day: Counts;
  /** The week before that day. */
  week: Counts;
  shifts: Shift[];
}

interface Attempt {
  kind: Kind;
  customer: string;
  atMs: number;
}

/** Of one bank's applications. */
export function sharesOf(applications: Application[], nowMs: number): Shares {
  const attempts = applications.flatMap(attemptsOf);
  const before = (ageMs: number, lengthMs: number): Counts => count(attempts, nowMs - ageMs, lengthMs);
  const spans = (["hour", "day"] as const).map((span) => {
    return { span, recent: before(0, SPANS[span]), usual: before(SPANS[span], USUAL_MS) };
  });
  const shifts = KINDS.filter((kind) => kind !== "valid").flatMap((kind) => {
    const found = spans.find(({ recent, usual }) => hasRisen(kind, recent, usual));
    if (!found) return [];
    return { kind, span: found.span, share: shareOf(kind, found.recent), usual: shareOf(kind, found.usual) };
  });
  return { hour: spans[0]!.recent, day: spans[1]!.recent, week: spans[1]!.usual, shifts };
}

export function shareOf(kind: Kind, counts: Counts): number {
  return counts[kind] / counts.all;
}

/** A proof that came as `changed` stays so here, also once an amendment has made it valid. */
function attemptsOf(application: Application): Attempt[] {
  const { customer, opened, report, change, decision, handover, detour, isWithdrawn } = application;
  const at = (kind: Kind, time: string, laterMs = 0): Attempt => ({ kind, customer, atMs: Date.parse(time) + laterMs });
  const failed = report ? [at("failed", report.at)] : [];
  if (change) return [...failed, at("changed", change.arrived ?? opened)];
  if (decision) return [...failed, at(isProved(decision) ? "valid" : "changed", decision.at)];
  // A link to another device outlasts an ask.
  return report || handover || detour || isWithdrawn ? failed : [at("silent", opened, ASK_MS)];
}

/** A customer counts once for each kind, so one who keeps trying raises no alarm. */
function count(attempts: Attempt[], endMs: number, lengthMs: number): Counts {
  const within = attempts.filter(({ atMs }) => atMs > endMs - lengthMs && atMs <= endMs);
  const counts = { valid: 0, changed: 0, failed: 0, silent: 0, all: 0 };
  for (const kind of KINDS) {
    counts[kind] = new Set(within.filter((it) => it.kind === kind).map((it) => it.customer)).size;
    counts.all += counts[kind];
  }
  return counts;
}

/** With no attempts on either side a share is NaN, and nothing has risen. */
export function hasRisen(kind: Kind, recent: Counts, usual: Counts): boolean {
  return shareOf(kind, recent) - shareOf(kind, usual) >= LEAST_RISE && chanceOf(kind, recent, usual) < MOST_CHANCE;
}

/** Fisher's exact test: the chance that so many of a kind are among the recent ones, if all had been shuffled. */
function chanceOf(kind: Kind, recent: Counts, usual: Counts): number {
  const [all, marked] = [recent.all + usual.all, recent[kind] + usual[kind]];
  const logFactorials = [0];
  for (let n = 1; n <= all; n++) logFactorials.push(logFactorials[n - 1]! + Math.log(n));
  const logWays = (n: number, k: number): number => logFactorials[n]! - logFactorials[k]! - logFactorials[n - k]!;
  let chance = 0;
  for (let k = recent[kind]; k <= Math.min(marked, recent.all); k++)
    chance += Math.exp(logWays(marked, k) + logWays(all - marked, recent.all - k) - logWays(all, recent.all));
  return chance;
}
