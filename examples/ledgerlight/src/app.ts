// Ledgerlight's routes, and how it decides.

import { readFileSync } from "node:fs";
import type { RequestListener } from "node:http";

import { getRequestListener } from "@hono/node-server";
import { BlindnotaryError, FAILURES, verify } from "blindnotary";
import { Hono } from "hono";
import { basicAuth } from "hono/basic-auth";
import { bodyLimit } from "hono/body-limit";
import { csrf } from "hono/csrf";
import { secureHeaders } from "hono/secure-headers";

import { healthOf } from "./health.js";
import { linkRoutes, progressOf, told } from "./links.js";
import { compareNames } from "./names.js";
import { officerPage } from "./office.js";
import { applyPage, installPage } from "./pages.js";
import { customerOf, fieldsOf, openApplication, small } from "./requests.js";
import type { Site } from "./settings.js";
import { type Application, BY_OFFICER, type Decision, OTHER_LOAN, Store, WAS_DECLINED } from "./store.js";

const OTHER_NAME = "The account is in another name";
const FILES = [
  ["/apply.js", "../dist/apply.js", "text/javascript"],
  ["/borrower.js", "../dist/borrower.js", "text/javascript"],
  ["/continue.js", "../dist/continue.js", "text/javascript"],
  ["/blindnotary-page.js", "blindnotary/page", "text/javascript"],
  ["/style.css", "../public/style.css", "text/css"],
] as const;

/** The proof shows that the holder has the money. That the holder is the applicant is for us to judge. */
function judge(store: Store, application: Application, holder: string): Pick<Decision, "outcome" | "reason"> {
  const match = compareNames(application.applicant, holder);
  if (match === "different" && !application.wasHandedOver) return { outcome: "declined", reason: OTHER_NAME };
  const doubts = [
    match === "different" && OTHER_NAME,
    match === "similar" && "The names differ",
    match !== "same" &&
      application.wasHandedOver &&
      "It came by a link, which the applicant may have sent to the holder",
    store.hasOtherLoan(application.reference, holder) && OTHER_LOAN,
    store.wasDeclined(application, holder) && WAS_DECLINED,
  ];
  const reason = doubts.filter(Boolean).join(". ");
  return reason ? { outcome: "referred", reason } : { outcome: "approved", reason: "The names are the same" };
}

/** `now` gives milliseconds since 1970. */
export function createApp(site: Site, now: () => number = Date.now): RequestListener {
  const { settings, banks, installers, path, read, askFor } = site;
  const store = new Store(path(settings.data), now);
  const app = new Hono();
  app.use(secureHeaders());

  app.post("/applications", small, async (c) => {
    const { reference, template } = await openApplication(c, site, store);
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
    if (store.endOf(application)) {
      return c.text("This application has been decided.", 409);
    }
    const { holder } = verified.fields;
    if (typeof holder !== "string") return c.text("The proof names no holder.", 422);
    // The library's sentences say exactly what was proved, such as "1 of 2, picked by the borrower".
    const findings = verified.findings.filter(({ name, kind }) => name !== "holder" && kind !== "linked");
    const facts = [...findings.map(({ text }) => text), ...verified.cautions];
    const decision = { ...judge(store, application, holder), holder, facts, server: verified.server, sessions };
    store.keepProof(application, proof);
    store.decide(application, decision);
    return c.json({ outcome: decision.outcome });
  });

  app.post("/applications/:reference/report", small, async (c) => {
    const report = await fieldsOf(c);
    const application = store.find(c.req.param("reference"));
    if (!application) return c.text("There is no such application.", 404);
    const failure = FAILURES.find((known) => known === report.failure);
    const bank = banks.find(({ hash }) => hash === report.template);
    if (!failure || bank?.template !== application.template)
      return c.text("That is no report on this application.", 400);
    store.report(application, failure);
    return c.json({});
  });

  app.get("/applications/:reference/outcome", (c) => {
    const application = store.find(c.req.param("reference"));
    if (!application) return c.text("There is no such application.", 404);
    return c.json({ outcome: told(store.endOf(application)) }, 200, { "Cache-Control": "no-store" });
  });

  app.get("/", (c) => c.html(applyPage(site, progressOf(site, store, customerOf(c, site)))));
  app.get("/outcome", (c) => c.json(progressOf(site, store, customerOf(c, site))));
  app.route("/", linkRoutes(site, store));

  app.get("/install", (c) => c.html(installPage(installers)));
  for (const { browser, zip } of installers) {
    if (!zip) continue;
    app.get(`/install/${browser}.zip`, (c) => c.body(zip, 200, { "Content-Type": "application/zip" }));
  }

  app.use(
    "/officer/*",
    basicAuth({ username: "officer", password: settings.officerPassword }),
    csrf({ origin: settings.origin }),
  );
  const health = () => banks.map((bank) => healthOf(bank, store.all(), now()));
  app.get("/officer", (c) => c.html(officerPage(store, health())));
  app.post("/officer/:reference/:outcome", (c) => {
    const { reference, outcome } = c.req.param();
    const application = store.find(reference);
    if (!application?.decision || (outcome !== "approved" && outcome !== "declined")) return c.notFound();
    const { applicant, decision } = application;
    if (decision.outcome !== "referred") {
      const notice = `Nothing was changed: the application of ${applicant} was ${decision.outcome} already.`;
      return c.html(officerPage(store, health(), notice), 409);
    }
    store.decide(application, { ...decision, outcome, reason: BY_OFFICER, referral: decision.reason });
    return c.redirect("/officer", 303);
  });

  for (const [name, file, type] of FILES) {
    const text = readFileSync(new URL(import.meta.resolve(file)), "utf8");
    app.get(name, (c) => c.body(text, 200, { "Content-Type": type }));
  }
  const listener = getRequestListener(app.fetch);
  return (request, response) => void listener(request, response);
}
