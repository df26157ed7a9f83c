// How Ledgerlight decides an application by its proof.

import { BlindnotaryError, verify } from "blindnotary";

import { amended } from "./amendments.js";
import { compareNames } from "./names.js";
import { filled } from "./period.js";
import type { Told } from "./replies.js";
import type { Site } from "./settings.js";
import { statementsOf } from "./statements.js";
import { type Application, type Decision, OTHER_LOAN, type Store, WAS_DECLINED } from "./store.js";

/** The dollars that an applicant must have. */
const LEAST_FUNDS = 5000;

const NO_FUNDS = "This bank's template doesn't test the funds, so judge them from what the proof shows";
const OTHER_NAME = "The account is in another name";
export const NOT_VALID = "The proof isn't valid, and no amendment can make it so. Ask for other evidence";

export type Taken = { outcome: Told } | { refusal: string; status: 409 | 422 };

/**
 * Verifies a proof, keeps it and decides. If the bank has changed its page, the decision waits for an amendment. The
 * proof's age is judged as of when it `arrived`, so it doesn't expire meanwhile.
 */
export async function takeProof(
  site: Site,
  store: Store,
  asked: Application,
  proof: Uint8Array,
  arrived = new Date(store.now()).toISOString(),
): Promise<Taken> {
  const report = await verified(site, store, asked, proof, arrived);
  if ("refusal" in report) return report;

  // Nothing waits from here on, so two uploads at once can't both pass.
  const application = store.find(asked.reference)!;
  const sessions = report.sessions.map(({ session }) => session);
  if (store.hasSeen(sessions)) return { refusal: "This proof has been used before.", status: 409 };
  if (application.isWithdrawn) return { refusal: "This application has been withdrawn.", status: 409 };
  if (store.endOf(application)) return { refusal: "This application has been decided.", status: 409 };
  const { holder } = report.fields;
  if (typeof holder !== "string") return { refusal: "The proof names no holder.", status: 422 };
  store.keepProof(application, proof);
  const { changes = [] } = report;
  if (!report.valid && changes.every(({ standing }) => standing !== "needs_template")) {
    store.awaitAmendment(application, { changes, arrived });
    return { outcome: "changed" };
  }
  // The library's sentences say exactly what was proved.
  const findings = report.findings.filter(({ name, kind }) => name !== "holder" && kind !== "linked");
  const accepted = changes.filter((it) => it.standing === "accepted").map((it) => `Accepted: ${it.sentence}`);
  const tables = (report.tables ?? []).map(({ label, summary }) => `${label}: ${summary}`);
  const facts = [...findings.map(({ text }) => text), ...tables, ...accepted, ...report.cautions];
  const hasFunds = Number(report.at_least.balance) >= LEAST_FUNDS;
  // Waiting would never end, so an officer gets it.
  const judged = report.valid
    ? judge(store, application, holder, hasFunds)
    : { outcome: "referred" as const, reason: NOT_VALID };
  const decision = { ...judged, holder, facts, server: report.server, sessions };
  store.keepStatements(application, statementsOf(report));
  store.decide(application, decision);
  return { outcome: decision.outcome };
}

/** Takes each proof that waits for an amendment again, and says how that went. */
export async function retakeProofs(site: Site, store: Store): Promise<string> {
  const counts = { decided: 0, waiting: 0, refused: 0 };
  // The oldest comes first, as it would have without the change.
  for (const { reference } of store.all().reverse()) {
    const application = store.find(reference)!;
    if (!store.awaitsAmendment(application)) continue;
    const taken = await takeProof(site, store, application, store.proofOf(application), application.change?.arrived);
    counts["refusal" in taken ? "refused" : taken.outcome === "changed" ? "waiting" : "decided"]++;
    // Its notary may have been revoked. Its applicant can then start again, unless they have done so meanwhile.
    const latest = store.find(application.reference)!;
    if ("refusal" in taken && latest.change === application.change) store.awaitAmendment(latest, undefined);
  }
  return `Decided: ${counts.decided}. Still waiting: ${counts.waiting}. No longer accepted: ${counts.refused}.`;
}

/** The report on a proof for this application, unless the proof is at fault. */
export function verified(site: Site, store: Store, asked: Application, proof: Uint8Array, arrived: string) {
  return check(site, store, asked, proof, arrived).catch((error: unknown) => {
    if (!(error instanceof BlindnotaryError && error.party === "borrower")) throw error;
    return { refusal: `The proof was refused: ${error.message}.`, status: 422 } as const;
  });
}

/** Resolves with a report that isn't valid only if the bank has changed its page. */
async function check(site: Site, store: Store, asked: Application, proof: Uint8Array, arrived: string) {
  const { settings, read } = site;
  // The template and the reference are our own record's. trust.json is read anew, for its revocations.
  const known = await amended(site, store, asked.template);
  const options = {
    trust: read(settings.trust),
    bind: asked.reference,
    arrived,
    ...known,
    template: await filled({ ...asked, template: known.template }),
    ...(settings.testAuthority && { cacert: read(settings.testAuthority) }),
  };
  return verify(proof, options).catch((error: unknown) => {
    if (!(error instanceof BlindnotaryError && error.reason === "changed")) throw error;
    return verify(proof, { ...options, inspect: true });
  });
}

/** A proof can show that the holder has the money. That the holder is the applicant is for us to judge. */
function judge(
  store: Store,
  application: Application,
  holder: string,
  hasFunds: boolean,
): Pick<Decision, "outcome" | "reason"> {
  const match = compareNames(application.applicant, holder);
  if (match === "different" && !application.wasHandedOver) return { outcome: "declined", reason: OTHER_NAME };
  const doubts = [
    !hasFunds && NO_FUNDS,
    match === "different" && OTHER_NAME,
    match === "similar" && "The names differ",
    // Equal names prove nothing here, since a fraudster can type the name of whoever gets the link.
    application.wasHandedOver && "It came by a link, which the applicant may have sent to the holder",
    store.hasOtherLoan(application.reference, holder) && OTHER_LOAN,
    store.wasDeclined(application, holder) && WAS_DECLINED,
  ];
  const reason = doubts.filter(Boolean).join(". ");
  return reason ? { outcome: "referred", reason } : { outcome: "approved", reason: "The names are the same" };
}
