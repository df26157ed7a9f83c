// The period of which an application asks for transactions.

import { fillTemplate } from "blindnotary";

import type { Application } from "./store.js";

const DAY_MS = 24 * 3600 * 1000;
const DAYS = 100;
/** Several pages are proved whole only if their period ended at least so many days ago. */
const SETTLING_DAYS = 3;

/** A template with the period that goes with the day on which an application was opened, if it takes one. */
export async function filled({ template, opened }: Pick<Application, "template" | "opened">): Promise<string> {
  if (!(JSON.parse(template) as { inputs?: { since?: unknown } }).inputs?.since) return template;
  const before = (days: number) => new Date(Date.parse(opened) - days * DAY_MS).toISOString().slice(0, 10);
  return fillTemplate(template, { since: before(SETTLING_DAYS + DAYS - 1), until: before(SETTLING_DAYS) });
}
