// An application that begins in a phone's browser, takes a detour through the app, and is decided back in that browser.
//
// A fraudster could send the app's link to someone else. So a proof that comes by it decides nothing, and is only held.
// The app gets a code for it, and takes that to the browser on its own phone. Only the browser that applied can use it.
// That takes a moment, so a code that comes late may have been passed on by hand, and an officer decides.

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

/** The time in which an app brings its code to the browser. */
const PROMPT_MS = 20_000;
const SWEEP_MS = 60_000;
const ENDED = "This link no longer works. Get a new one where you applied.";

function secret(): string {
  return randomBytes(16).toString("base64url");
}

export function detourRoutes(site: Site, store: Store): Hono {
  const app = new Hono();
  app.use("/detour/*", csrf({ origin: site.settings.origin }));

  const hasLapsed = ({ held }: Detour): boolean => !!held && held.arrivedMs + STEP_MS <= store.now();

  /** A proof that nobody came back for may be a victim's. */
  function sweep(): void {
    for (const it of store.all()) if (it.detour && hasLapsed(it.detour)) store.setDetour(it, undefined);
  }
  sweep();
  setInterval(sweep, SWEEP_MS).unref();

  /** The open application that this link is of, if the link had not ended `graceMs` ago. */
  function linkedBy(c: Context, graceMs = 0): Application | undefined {
    const isLinked = (detour?: Detour) =>
      detour && detour.token === c.req.param("token") && store.now() < detour.untilMs + graceMs;
    return store.all().find((it) => isLinked(it.detour) && !it.isWithdrawn && !store.endOf(it));
  }

  app.post("/detour", small, async (c) => {
    const application = await openApplication(c, site, store);
    // A second press mustn't end a login that the first has begun.
    const token = application.detour?.token ?? secret();
    store.setDetour(application, { ...application.detour, token, untilMs: store.now() + STEP_MS });
    const page = `/detour/${token}`;
    return c.json({ signed: await site.askFor(application), app: { scheme: site.settings.appScheme, page } });
  });

  app.post("/detour/back", small, async (c) => {
    const { code } = await fieldsOf(c);
    sweep();
    const application = store.all().find(({ detour }) => detour?.held && detour.held.code === code);
    if (!application) return c.json({ card: "again" });
    const [proof, arrived] = [store.heldProofOf(application), new Date(application.detour!.held!.arrivedMs)];
    const isApplicant = application.customer === customerOf(c, site);
    if (isApplicant && store.now() > arrived.getTime() + PROMPT_MS) store.noteHandover(application);
    const taken = isApplicant ? await takeProof(site, store, application, proof, arrived.toISOString()) : undefined;
    // Another browser spends the code too, so that it is no use to pass its address on.
    store.setDetour(store.find(application.reference)!, undefined);
    return c.json({ card: !taken ? "other_browser" : "outcome" in taken ? taken.outcome : "again" });
  });

  app.get("/detour/:token", (c) => c.html(detourPage(linkedBy(c)?.applicant), 200, { "Cache-Control": "no-store" }));

  app.post("/detour/:token/ask", async (c) => {
    const application = linkedBy(c);
    if (!application) return c.text(ENDED, 403);
    return c.json({ reference: application.reference, signed: await site.askFor(application) });
  });

  app.post("/detour/:token/proof", settles, large, async (c) => {
    const proof = new Uint8Array(await c.req.arrayBuffer());
    const [asked, arrivedMs] = [linkedBy(c, STEP_MS), store.now()];
    const report = asked && (await verified(site, store, asked, proof, new Date(arrivedMs).toISOString()));
    if (report && "refusal" in report) return c.text(report.refusal, report.status);
    const application = linkedBy(c, STEP_MS);
    if (!application?.detour) return c.text(ENDED, 403);
    const earlier = application.detour.held;
    const isRepeat = earlier && Buffer.compare(store.heldProofOf(application), proof) === 0;
    const held = isRepeat ? earlier : { code: secret(), arrivedMs };
    if (!isRepeat) store.hold(application, { ...application.detour, held }, proof);
    return c.json({ page: `/#back=${held.code}` });
  });

  return app;
}
