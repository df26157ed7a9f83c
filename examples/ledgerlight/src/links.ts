// The phone's and the computer's requests in a handover.

import { type Context, Hono } from "hono";
import { csrf } from "hono/csrf";

import { begin, claim, enter, stepOf } from "./handover.js";
import { continuePage } from "./pages.js";
import type { Progress, Told, Visit } from "./replies.js";
import { customerOf, fieldsOf, openApplication, small } from "./requests.js";
import type { Site } from "./settings.js";
import { type Application, type Decision, isDeclinedByOfficer, type Store } from "./store.js";

function told(decision: Decision | undefined): Told | undefined {
  return isDeclinedByOfficer(decision) ? "declined_by_officer" : decision?.outcome;
}

/** What has become of one application. */
export function outcomeOf(store: Store, application: Application): Told | undefined {
  if (application.isWithdrawn) return "withdrawn";
  return store.awaitsAmendment(application) ? "changed" : told(store.endOf(application));
}

function beingHandedOver(store: Store, customer: string): Application | undefined {
  return store.of(customer).find((application) => application.handover && !store.endOf(application));
}

/** All that an applicant's page is told. The account may be someone else's, so nothing of the proof is in it. */
export function progressOf({ settings, banks }: Site, store: Store, customer: string): Progress {
  const waits = store.of(customer).some((it) => store.awaitsAmendment(it));
  const outcome = waits ? "changed" : told(store.decisionOf(customer));
  const last = store.lastDecidedOf(customer);
  const decided = last && { outcome: told(last.decision)!, applicant: last.applicant };
  const application = beingHandedOver(store, customer);
  if (waits || !application?.handover) return { outcome, decided };
  const handover = {
    step: stepOf(application.handover, store.now()),
    link: `${settings.origin}/continue/${application.handover.token}`,
    applicant: application.applicant,
    bank: banks.findIndex(({ template }) => template === application.template),
  };
  return { outcome, decided, handover };
}

export function linkRoutes(site: Site, store: Store): Hono {
  const app = new Hono();
  app.on("POST", ["/handover/*", "/continue/*"], csrf({ origin: site.settings.origin }), small);

  app.post("/handover", async (c) => {
    const { customer, reference } = await openApplication(c, site, store);
    store.setHandover(store.find(reference)!, begin(store.now()));
    return c.json(progressOf(site, store, customer));
  });

  app.post("/handover/code", async (c) => {
    const { code } = await fieldsOf(c);
    if (typeof code !== "string") return c.text("Please give the code.", 400);
    const customer = customerOf(c, site);
    const application = beingHandedOver(store, customer);
    if (application?.handover) store.setHandover(application, enter(application.handover, code, store.now()));
    return c.json(progressOf(site, store, customer));
  });

  app.post("/handover/cancel", (c) => {
    const customer = customerOf(c, site);
    for (const application of store.undecidedOf(customer)) store.withdraw(application);
    return c.json(progressOf(site, store, customer));
  });

  function linkedBy(c: Context): Application | undefined {
    return store.all().find(({ handover }) => handover && handover.token === c.req.param("token"));
  }

  /** Only the browser that took the link learns anything. To others, a spent link is like one that never was. */
  function visitOf(application: Application | undefined, browser: string): Visit {
    const nothing = { applicant: "", code: "" };
    if (!application?.handover) return { step: "expired", ...nothing };
    const { applicant, handover } = application;
    const step = stepOf(handover, store.now());
    const outcome = outcomeOf(store, application);
    if (handover.computer !== browser || (outcome && !handover.isConfirmed)) {
      return { step: step === "link" && !outcome ? "link" : "expired", ...nothing };
    }
    return { step, applicant, code: handover.code, outcome };
  }

  app.get("/continue/:token", (c) => c.html(continuePage(visitOf(linkedBy(c), customerOf(c, site)))));
  app.get("/continue/:token/visit", (c) => c.json(visitOf(linkedBy(c), customerOf(c, site))));
  app.post("/continue/:token/visit", (c) => {
    const browser = customerOf(c, site);
    const application = linkedBy(c);
    if (application?.handover) store.setHandover(application, claim(application.handover, browser, store.now()));
    return c.json(visitOf(linkedBy(c), browser));
  });

  app.post("/continue/:token/ask", async (c) => {
    const application = linkedBy(c);
    const { step, outcome } = visitOf(application, customerOf(c, site));
    if (step === "code") return c.text("Enter the code on your phone first.", 403);
    if (!application || step !== "login" || outcome)
      return c.text("This link no longer works. Get a new one on your phone.", 403);
    return c.json({ reference: application.reference, signed: await site.askFor(application) });
  });

  return app;
}
