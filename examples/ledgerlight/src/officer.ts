// The loan officer's routes. A press that changes anything is answered by a redirect, so that a reload can't repeat it.

import { randomUUID } from "node:crypto";

import { BlindnotaryError, readTemplate } from "blindnotary";
import { type Context, Hono } from "hono";

import { alarmRoutes, alarmsOf } from "./alarms.js";
import { accept, acceptedOf } from "./amendments.js";
import { type Health, healthOf } from "./health.js";
import { officerPage } from "./office.js";
import { filled } from "./period.js";
import { Rechecks } from "./rechecks.js";
import type { Site } from "./settings.js";
import { statementsPage } from "./statements.js";
import { BY_OFFICER, PAGE_CHANGED, restsOnAmendments, type Store } from "./store.js";

/** The offered templates, and then each replaced one that still has accepted changes or waiting proofs. */
async function healthOfAll(site: Site, store: Store): Promise<Health[]> {
  const hashes = new Set(site.banks.map(({ hash }) => hash));
  const all: Health[] = [];
  for (const bank of site.banks) all.push(healthOf(bank, store, await acceptedOf(site, store, bank.template)));
  for (const template of new Set(store.all().flatMap((it) => (it.change || it.decision ? it.template : [])))) {
    const read = await readTemplate(template).catch(() => undefined);
    if (!read || hashes.has(read.hash)) continue;
    hashes.add(read.hash);
    const health = healthOf(
      { title: read.title ?? "A bank", template },
      store,
      await acceptedOf(site, store, template),
    );
    if (health.accepted.length > 0 || health.waiting > 0) all.push(health);
  }
  return all;
}

/** It is saved, and so never runs in this site's origin. */
function download(c: Context, name: string, bytes: Uint8Array): Response {
  return c.body(new Uint8Array(bytes), 200, {
    "Content-Type": "application/octet-stream",
    "Content-Disposition": `attachment; filename="${name}"`,
  });
}

/** These go behind the officer's login. */
export function officerRoutes(site: Site, store: Store): Hono {
  const app = new Hono();
  const rechecks = new Rechecks(site, store);
  /** What each redirect has to tell, until its page is drawn. */
  const notices = new Map<string, string>();
  let lastPress: { url: string; notice: Promise<string> } | undefined;
  // The last run may have been killed during a press.
  rechecks.run().catch((error: Error) => console.error(`warning: the proofs couldn't be checked: ${error.message}`));

  async function office(c: Context, notice?: string, status: 200 | 409 = 200): Promise<Response> {
    const health = await healthOfAll(site, store);
    const body = officerPage(store, health, !!site.settings.amendKey, notice, alarmsOf(site, store));
    return c.html(body, status, { "Cache-Control": "no-store" });
  }

  async function tell(c: Context, notice: string | Promise<string>): Promise<Response> {
    const id = randomUUID();
    const text = await Promise.resolve(notice).catch((error: unknown) => {
      if (!(error instanceof BlindnotaryError)) throw error;
      return `The proofs couldn't be checked: ${error.message}.`;
    });
    notices.set(id, text);
    return c.redirect(`/officer?notice=${id}`, 303);
  }

  /** Does what a press asks and verifies the proofs again. The second press of a double click gets the first's answer. */
  function amendAndRecheck(c: Context, isDone: boolean, act: () => void | Promise<void>): Promise<Response> {
    const { url } = c.req;
    if (!isDone || lastPress?.url !== url) {
      lastPress = { url, notice: Promise.resolve(act()).then(() => rechecks.run()) };
    }
    return tell(c, lastPress.notice);
  }

  app.get("/", (c) => {
    const id = c.req.query("notice") ?? "";
    const notice = notices.get(id);
    notices.delete(id);
    return office(c, notice);
  });
  app.route("/", alarmRoutes(site, store));

  app.get("/:reference/statements/:index?", (c) => {
    const application = store.find(c.req.param("reference"));
    const statements = application && store.statementsOf(application);
    const index = c.req.param("index");
    if (!application || !statements) return c.notFound();
    if (index === undefined) return c.html(statementsPage(application, statements));
    const file = statements.files[Number(index)];
    if (!file) return c.notFound();
    const name = `${application.reference}-${Number(index) + 1}.${file.extension}`;
    return download(c, name, Buffer.from(file.base64, "base64"));
  });
  app.get("/:reference/proof", (c) => {
    const application = store.find(c.req.param("reference"));
    if (!application?.change && !application?.decision) return c.notFound();
    return download(c, `${application.reference}.proof`, store.proofOf(application));
  });
  app.get("/:reference/template", async (c) => {
    const application = store.find(c.req.param("reference"));
    if (!application) return c.notFound();
    return download(c, `${application.reference}.json`, Buffer.from(await filled(application)));
  });

  app.post("/amended", (c) => tell(c, rechecks.run(true)));
  app.post("/:reference/accept/:id", async (c) => {
    const application = store.find(c.req.param("reference"));
    const change = application?.change?.changes?.find(({ id }) => id === c.req.param("id"));
    if (!application || !site.settings.amendKey || !change?.standing.match(/^(open|accepted)$/)) return c.notFound();
    const { name, text } = await accept(site, application.template, change);
    // An older page, in another tab or in the history, may offer the very change that was withdrawn.
    if (Number(c.req.query("after") ?? 0) !== store.withdrawals()) {
      return tell(c, "Nothing was accepted, since a change has been withdrawn meanwhile. Please look again.");
    }
    return amendAndRecheck(c, store.amendments().has(name), () => store.keepAmendment(name, text));
  });
  app.post("/withdraw/:file", (c) => {
    const name = c.req.param("file");
    return amendAndRecheck(c, !store.amendments().has(name), () => store.withdrawAmendment(name));
  });

  app.post("/:reference/:outcome", async (c) => {
    const { reference, outcome } = c.req.param();
    const seen = store.find(reference);
    if (!seen || (outcome !== "approved" && outcome !== "declined")) return c.notFound();
    if (outcome === "declined" && store.awaitsAmendment(seen)) {
      const unproved = { holder: seen.change?.holder ?? seen.applicant, facts: [], server: "the bank", sessions: [] };
      store.decide(seen, { ...unproved, outcome, reason: BY_OFFICER, referral: PAGE_CHANGED });
      return c.redirect("/officer", 303);
    }
    if (!seen.decision && !seen.wasSentBack) return c.notFound();
    if (outcome === "approved" && seen.decision?.outcome === "referred" && restsOnAmendments(seen.decision)) {
      await rechecks.one(reference);
    }
    const application = store.find(reference)!;
    const { applicant, decision } = application;
    if (decision && decision.outcome !== "referred") {
      const notice = `Nothing was changed: the application of ${applicant} was ${decision.outcome} already.`;
      return office(c, notice, 409);
    }
    const session = c.req.query("session");
    if (!decision || (session && !decision.sessions.includes(session))) {
      return tell(
        c,
        `Nothing was decided: the proof that you saw for ${applicant} no longer holds. Please look again.`,
      );
    }
    store.decide(application, { ...decision, outcome, reason: BY_OFFICER, referral: decision.reason });
    return c.redirect("/officer", 303);
  });
  return app;
}
