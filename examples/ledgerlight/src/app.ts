// Ledgerlight's routes.

import { readFileSync } from "node:fs";
import type { RequestListener } from "node:http";

import { getRequestListener } from "@hono/node-server";
import { FAILURES, readTemplate } from "blindnotary";
import { Hono } from "hono";
import { basicAuth } from "hono/basic-auth";
import { csrf } from "hono/csrf";
import { secureHeaders } from "hono/secure-headers";

import { detourRoutes } from "./detour.js";
import { linkRoutes, outcomeOf, progressOf } from "./links.js";
import { officerRoutes } from "./officer.js";
import { applyPage, installPage } from "./pages.js";
import { filled } from "./period.js";
import { takeProof } from "./proofs.js";
import { attemptOf, customerOf, fieldsOf, large, mismatchOf, openApplication, settles, small } from "./requests.js";
import type { Site } from "./settings.js";
import { Store } from "./store.js";

const FILES = [
  ["/apply.js", "../dist/apply.js", "text/javascript"],
  ["/borrower.js", "../dist/borrower.js", "text/javascript"],
  ["/continue.js", "../dist/continue.js", "text/javascript"],
  ["/inapp.js", "../dist/inapp.js", "text/javascript"],
  ["/blindnotary-page.js", "blindnotary/page", "text/javascript"],
  ["/style.css", "../public/style.css", "text/css"],
] as const;

/** `now` gives milliseconds since 1970. */
export function createApp(site: Site, now: () => number = Date.now): RequestListener {
  const { settings, banks, installers, path, askFor } = site;
  const store = new Store(path(settings.data), now);
  const app = new Hono();
  app.use(secureHeaders());

  app.post("/applications", small, async (c) => {
    const application = await openApplication(c, site, store);
    return c.json({ reference: application.reference, signed: await askFor(application) });
  });

  app.post("/applications/:reference/proof", settles, large, async (c) => {
    const application = store.find(c.req.param("reference"));
    if (!application) return c.text("There is no such application.", 404);
    const taken = await takeProof(site, store, application, new Uint8Array(await c.req.arrayBuffer()));
    return "refusal" in taken ? c.text(taken.refusal, taken.status) : c.json(taken);
  });

  app.post("/applications/:reference/report", small, async (c) => {
    const report = await fieldsOf(c);
    const application = store.find(c.req.param("reference"));
    if (!application) return c.text("There is no such application.", 404);
    const failure = FAILURES.find((known) => known === report.failure);
    const { hash } = await readTemplate(await filled(application));
    const isOffered = banks.some(({ template }) => template === application.template);
    if (!failure || !isOffered || hash !== report.template)
      return c.text("That is no report on this application.", 400);
    store.report(application, { failure, mismatch: mismatchOf(report.mismatch), attempt: attemptOf(report.attempt) });
    return c.json({});
  });

  app.get("/applications/:reference/outcome", (c) => {
    const application = store.find(c.req.param("reference"));
    if (!application) return c.text("There is no such application.", 404);
    return c.json({ outcome: outcomeOf(store, application) }, 200, { "Cache-Control": "no-store" });
  });

  app.get("/", (c) => {
    const customer = customerOf(c, site);
    return c.html(applyPage(site, customer, progressOf(site, store, customer), store.latestOf(customer)));
  });
  app.get("/outcome", (c) => c.json(progressOf(site, store, customerOf(c, site))));
  app.route("/", linkRoutes(site, store));
  if (settings.appScheme) app.route("/", detourRoutes(site, store));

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
  app.route("/officer", officerRoutes(site, store));

  for (const [name, file, type] of FILES) {
    const text = readFileSync(new URL(import.meta.resolve(file)), "utf8");
    app.get(name, (c) => c.body(text, 200, { "Content-Type": type }));
  }
  const listener = getRequestListener(app.fetch);
  return (request, response) => void listener(request, response);
}
