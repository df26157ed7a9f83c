// Ledgerlight's back end: node dist/server.js SETTINGS.json

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";

import { serve } from "@hono/node-server";
import { BlindnotaryError, FAILURES, verify } from "blindnotary";
import { type Context, Hono } from "hono";
import { basicAuth } from "hono/basic-auth";
import { bodyLimit } from "hono/body-limit";
import { getCookie, setCookie } from "hono/cookie";
import { csrf } from "hono/csrf";
import { secureHeaders } from "hono/secure-headers";

import { healthOf } from "./health.js";
import { compareNames } from "./names.js";
import { applyPage, installPage, officerPage } from "./pages.js";
import { askFor, banks, installers, path, read, settings } from "./settings.js";
import { type Application, BY_OFFICER, type Decision, isStanding, OTHER_LOAN, Store, WAS_DECLINED } from "./store.js";

const { origin } = settings;
const store = new Store(path(settings.data));
const app = new Hono().use(secureHeaders());
const small = bodyLimit({ maxSize: 1000 });

/** A cookie stands in for your own login. */
function customerOf(c: Context): string {
  const customer = getCookie(c, "customer") || randomUUID();
  const secure = origin.startsWith("https:");
  setCookie(c, "customer", customer, { httpOnly: true, sameSite: "Lax", secure, maxAge: 365 * 24 * 3600 });
  c.header("Cache-Control", "no-store");
  return customer;
}

function fieldsOf(c: Context): Promise<Record<string, unknown>> {
  return c.req.json<object | null>().then(
    (fields) => ({ ...fields }),
    () => ({}),
  );
}

/** The proof shows that the holder has the money. That the holder is the applicant is for us to judge. */
function judge(application: Application, holder: string): Pick<Decision, "outcome" | "reason"> {
  const match = compareNames(application.applicant, holder);
  if (match === "different") return { outcome: "declined", reason: "The account is in another name" };
  const doubts = [
    match === "similar" && "The names differ",
    store.hasOtherLoan(application.reference, holder) && OTHER_LOAN,
    store.wasDeclined(application, holder) && WAS_DECLINED,
  ];
  const reason = doubts.filter(Boolean).join(". ");
  return reason ? { outcome: "referred", reason } : { outcome: "approved", reason: "The names are the same" };
}

// A real marketplace takes the applicant's name from its own check of who they are, never from a form.
app.post("/applications", small, async (c) => {
  const { applicant, bank } = await fieldsOf(c);
  const template = typeof bank === "number" ? banks[bank]?.template : undefined;
  if (typeof applicant !== "string" || !applicant.trim() || !template) return c.text("Give a name and a bank.", 400);
  const customer = customerOf(c);
  if (isStanding(store.decisionOf(customer))) return c.text("You have applied already.", 409);
  const { reference } = store.open(customer, applicant.trim(), template);
  return c.json({ reference, signed: await askFor(template, reference) });
});

app.post("/applications/:reference/proof", bodyLimit({ maxSize: 16 << 20 }), async (c) => {
  const { reference, template } = store.find(c.req.param("reference")) ?? {};
  if (!reference || !template) return c.text("There is no such application.", 404);
  const proof = new Uint8Array(await c.req.arrayBuffer());
  // The template and the reference are our own record's. trust.json is read anew, for its revocations.
  const verified = await verify(proof, {
    trust: read(settings.trust),
    template,
    bind: reference,
    ...(settings.testAuthority && { cacert: read(settings.testAuthority) }),
  }).catch((error: unknown) => {
    if (error instanceof BlindnotaryError && error.party === "borrower") return error;
    throw error;
  });
  if (verified instanceof BlindnotaryError) return c.text(`The proof was refused: ${verified.message}.`, 422);

  // Nothing waits from here on, so two uploads at once can't both pass.
  const application = store.find(reference)!;
  const sessions = verified.sessions.map(({ session }) => session);
  if (store.hasSeen(sessions)) return c.text("This proof has been used before.", 409);
  if (application.decision || isStanding(store.decisionOf(application.customer))) {
    return c.text("This application has been decided.", 409);
  }
  const { holder } = verified.fields;
  if (typeof holder !== "string") return c.text("The proof names no holder.", 422);
  // The library's sentences say exactly what was proved, such as "1 of 2, picked by the borrower".
  const findings = verified.findings.filter(({ name, kind }) => name !== "holder" && kind !== "linked");
  const facts = [...findings.map(({ text }) => text), ...verified.cautions];
  const decision = { ...judge(application, holder), holder, facts, server: verified.server, sessions };
  store.keepProof(application, proof);
  store.decide(application, decision);
  return c.json({ outcome: decision.outcome, holder });
});

app.post("/applications/:reference/report", small, async (c) => {
  const report = await fieldsOf(c);
  const application = store.find(c.req.param("reference"));
  if (!application) return c.text("There is no such application.", 404);
  const failure = FAILURES.find((known) => known === report.failure);
  const bank = banks.find(({ hash }) => hash === report.template);
  if (!failure || bank?.template !== application.template) return c.text("That is no report on this application.", 400);
  store.report(application, failure);
  return c.json({});
});

app.get("/", (c) => c.html(applyPage(banks, store.decisionOf(customerOf(c)))));
app.get("/outcome", (c) => c.json({ outcome: store.decisionOf(customerOf(c))?.outcome }));

app.get("/install", (c) => c.html(installPage(installers)));
for (const { browser, zip } of installers) {
  if (!zip) continue;
  app.get(`/install/${browser}.zip`, (c) => c.body(zip, 200, { "Content-Type": "application/zip" }));
}

app.use("/officer/*", basicAuth({ username: "officer", password: settings.officerPassword }), csrf({ origin }));
app.get("/officer", (c) =>
  c.html(
    officerPage(
      store,
      banks.map((bank) => healthOf(bank, store.all())),
    ),
  ),
);
app.post("/officer/:reference/:outcome", (c) => {
  const { reference, outcome } = c.req.param();
  const application = store.find(reference);
  if (application?.decision?.outcome !== "referred" || (outcome !== "approved" && outcome !== "declined")) {
    return c.text("This application isn't waiting for an officer.", 409);
  }
  store.decide(application, { ...application.decision, outcome, reason: BY_OFFICER });
  return c.redirect("/officer", 303);
});

for (const [name, file, type] of [
  ["/apply.js", "./apply.js", "text/javascript"],
  ["/blindnotary-page.js", "blindnotary/page", "text/javascript"],
  ["/style.css", "../public/style.css", "text/css"],
] as const) {
  const text = readFileSync(new URL(import.meta.resolve(file)), "utf8");
  app.get(name, (c) => c.body(text, 200, { "Content-Type": type }));
}

serve({ fetch: app.fetch, hostname: "127.0.0.1", port: settings.port }, () => console.log(`Listening at ${origin}`));
