// An application that begins in a phone's browser, takes a detour through the app, and is decided back in that browser.
//
// A fraudster could send the app's link to someone else. So a proof that comes by it decides nothing, and is only held.
// The app gets a code for it, and takes that to the browser on its own phone. Only the browser that applied can use it.

import { randomBytes } from "node:crypto";

import { type Context, Hono } from "hono";
import { csrf } from "hono/csrf";

import { STEP_MS } from "./handover.js";
import { detourPage } from "./pages.js";
import { takeProof, verified } from "./proofs.js";
import { customerOf, fieldsOf, large, openApplication, settles, small } from "./requests.js";
import type { Site } from "./settings.js";
import type { Application, Store } from "./store.js";

export interface Detour {
  /** The secret in the app's link, and when that ends, in milliseconds since 1970. */
  token: string;
  untilMs: number;
  /** The code for the proof that is held, and when that came. */
  held?: { code: string; arrivedMs: number };
}

const ENDED = "This link no longer works. Get a new one where you applied.";

function secret(): string {
  return randomBytes(16).toString("base64url");
}

export function detourRoutes(site: Site, store: Store): Hono {
  const app = new Hono();
  app.use("/detour/*", csrf({ origin: site.settings.origin }), async (_, next) => {
    // A proof that nobody came back for may be a victim's.
    const isOver = ({ detour }: Application) => detour?.held && detour.held.arrivedMs + STEP_MS <= store.now();
    for (const application of store.all().filter(isOver)) store.setDetour(application, undefined);
    await next();
  });

  function linkedBy(c: Context): Application | undefined {
    const application = store.all().find(({ detour }) => detour && detour.token === c.req.param("token"));
    return application && !application.isWithdrawn && !store.endOf(application) ? application : undefined;
  }

  function inTime(c: Context): Application | undefined {
    return [linkedBy(c)].find((it) => it && store.now() < it.detour!.untilMs);
  }

  app.post("/detour", small, async (c) => {
    const application = await openApplication(c, site, store);
    const token = secret();
    store.setDetour(application, { token, untilMs: store.now() + STEP_MS });
    const { template, reference } = application;
    const page = `/detour/${token}`;
    return c.json({ signed: await site.askFor(template, reference), app: { scheme: site.settings.appScheme, page } });
  });

  app.post("/detour/back", small, async (c) => {
    const { code } = await fieldsOf(c);
    const application = store.all().find(({ detour }) => detour?.held && detour.held.code === code);
    if (!application) return c.json({ card: "again" });
    const [proof, arrived] = [store.heldProofOf(application), new Date(application.detour!.held!.arrivedMs)];
    const isApplicant = application.customer === customerOf(c, site);
    const taken = isApplicant ? await takeProof(site, store, application, proof, arrived.toISOString()) : undefined;
    // Another browser spends the code too, so that it is no use to pass its address on.
    store.setDetour(store.find(application.reference)!, undefined);
    return c.json({ card: !taken ? "other_browser" : "outcome" in taken ? taken.outcome : "again" });
  });

  app.get("/detour/:token", (c) => c.html(detourPage(inTime(c)?.applicant), 200, { "Cache-Control": "no-store" }));

  app.post("/detour/:token/ask", async (c) => {
    const application = inTime(c);
    if (!application) return c.text(ENDED, 403);
    const { reference, template } = application;
    return c.json({ reference, signed: await site.askFor(template, reference) });
  });

  app.post("/detour/:token/proof", settles, large, async (c) => {
    const proof = new Uint8Array(await c.req.arrayBuffer());
    const [asked, arrivedMs] = [linkedBy(c), store.now()];
    const report = asked && (await verified(site, store, asked, proof, new Date(arrivedMs).toISOString()));
    if (report && "refusal" in report) return c.text(report.refusal, report.status);
    const application = linkedBy(c);
    if (!application) return c.text(ENDED, 403);
    const held = { code: secret(), arrivedMs };
    store.setDetour(application, { ...application.detour!, held }, proof);
    return c.json({ page: `/#back=${held.code}` });
  });

  return app;
}
