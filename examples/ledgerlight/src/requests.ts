// Reading a borrower's request.

import { randomUUID } from "node:crypto";

import type { FailureReport } from "blindnotary";
import type { Context, Next } from "hono";
import { bodyLimit } from "hono/body-limit";
import { getCookie, setCookie } from "hono/cookie";
import { HTTPException } from "hono/http-exception";

import type { Site } from "./settings.js";
import { type Application, isStanding, type Store } from "./store.js";

export const small = bodyLimit({ maxSize: 1000 });

export const large = bodyLimit({ maxSize: 16 << 20 });

/** A page deletes its copy of a proof only on this header, since a proxy can answer with any status. */
export async function settles(c: Context, next: Next): Promise<void> {
  await next();
  if (c.res.status < 500) c.header("Proof-Settled", "true");
}

/** A cookie stands in for your own login. */
export function customerOf(c: Context, { settings }: Site): string {
  const customer = getCookie(c, "customer") || randomUUID();
  const secure = settings.origin.startsWith("https:");
  setCookie(c, "customer", customer, { httpOnly: true, sameSite: "Lax", secure, maxAge: 365 * 24 * 3600 });
  c.header("Cache-Control", "no-store");
  return customer;
}

export function fieldsOf(c: Context): Promise<Record<string, unknown>> {
  return c.req.json<object | null>().then(
    (fields) => ({ ...fields }),
    () => ({}),
  );
}

/** Only the two parts that an extension sends are kept. */
export function mismatchOf(sent: unknown): FailureReport["mismatch"] {
  const { place, kind }: Record<string, unknown> = { ...(sent as object) };
  return typeof place === "string" && typeof kind === "string" ? { place, kind } : undefined;
}

/** An officer will paste it into a shell, so nothing but an id is kept. */
export function attemptOf(sent: unknown): FailureReport["attempt"] {
  return typeof sent === "string" && /^[0-9a-f]{32}$/.test(sent) ? sent : undefined;
}

/** Saves the form. A real marketplace takes the name from its own check of who the applicant is, never from a form. */
export async function openApplication(c: Context, site: Site, store: Store): Promise<Application> {
  const { applicant, bank } = await fieldsOf(c);
  const template = typeof bank === "number" ? site.banks[bank]?.template : undefined;
  if (typeof applicant !== "string" || !applicant.trim())
    throw new HTTPException(400, { message: "Please give your name." });
  if (!template) throw new HTTPException(400, { message: "Please choose your bank." });
  const customer = customerOf(c, site);
  if (isStanding(store.decisionOf(customer))) throw new HTTPException(409, { message: "You have applied already." });
  const application = store.open(customer, applicant.trim(), template);
  // Or a computer or an app could still finish the application that this one corrects.
  for (const other of store.undecidedOf(customer))
    if ((other.handover || other.detour) && other !== application) store.withdraw(other);
  return application;
}
