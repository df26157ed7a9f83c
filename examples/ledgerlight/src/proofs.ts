// How Ledgerlight decides an application by its proof.

import { BlindnotaryError, verify } from "blindnotary";

import { type Amended, amended, digestsOf } from "./amendments.js";
import { compareNames } from "./names.js";
import { filled } from "./period.js";
import type { Told } from "./replies.js";
import type { Site } from "./settings.js";
import { statementsOf } from "./statements.js";
import { ACCEPTED, type Application, type Decision, NOT_VALID, OTHER_LOAN, type Store, WAS_DECLINED } from "./store.js";

/** The dollars that an applicant must have. */
const LEAST_FUNDS = 5000;

const NO_FUNDS = "This bank's template doesn't test the funds, so judge them from what the proof shows";
const OTHER_NAME = "The account is in another name";

type Checked = Exclude<Awaited<ReturnType<typeof verified>>, { refusal: string }>;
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
  if (store.hasSeen(sessionsOf(report))) return { refusal: "This proof has been used before.", status: 409 };
  const application = store.find(asked.reference)!;
  if (application.isWithdrawn) return { refusal: "This application has been withdrawn.", status: 409 };
  if (store.endOf(application)) return { refusal: "This application has been decided.", status: 409 };
  return settle(store, application, proof, report);
}

function sessionsOf({ sessions }: Checked): string[] {
  return sessions.map(({ session }) => session);
}

/** Keeps a proof that has just been verified, and decides by it or has it wait. */
export function settle(store: Store, undecided: Application, proof: Uint8Array, report: Checked): Taken {
  const { changes = [], arrived, server } = report;
  const { holder } = report.fields;
  if (typeof holder !== "string") return { refusal: "The proof names no holder.", status: 422 };
  const application = { ...undecided, verifiedUnder: report.under };
  store.keepProof(application, proof);
  if (!report.valid && changes.every(({ standing }) => standing !== "needs_template")) {
    store.awaitAmendment(application, { changes, arrived, holder });
    return { outcome: "changed" };
  }
  const source = { holder, server, arrived, sessions: sessionsOf(report) };
  if (!report.valid) {
    // Waiting would never end, so an officer gets it. What it claims may be false, so none of that is kept.
    const warnings = [...changes.map(({ sentence }) => sentence), ...report.cautions];
    store.decide(application, { outcome: "referred", reason: NOT_VALID, facts: [], warnings, ...source });
    return { outcome: "referred" };
  }
  // The library's sentences say exactly what was proved.
  const findings = report.findings.filter(({ name, kind }) => name !== "holder" && kind !== "linked");
  const accepted = changes.map(({ sentence }) => ACCEPTED + sentence);
  const tables = (report.tables ?? []).map(({ label, summary }) => `${label}: ${summary}`);
  const facts = [...findings.map(({ text }) => text), ...tables, ...accepted, ...report.cautions];
  const judged = judge(store, application, holder, Number(report.at_least.balance) >= LEAST_FUNDS);
  store.keepStatements(application, statementsOf(report));
  store.decide(application, { ...judged, facts, ...source });
  return { outcome: judged.outcome };
}

/** The report on a proof for this application under the amendments of now, unless the proof is at fault. */
export async function verified(site: Site, store: Store, asked: Application, proof: Uint8Array, arrived: string) {
  for (;;) {
    const signed = () => [...store.amendments().keys()].join();
    const before = signed();
    const known = await amended(site, store, asked.template);
    const report = await check(site, known, asked, proof, arrived).catch((error: unknown) => {
      if (!(error instanceof BlindnotaryError && error.party === "borrower")) throw error;
      return { refusal: `The proof was refused: ${error.message}.`, status: 422 } as const;
    });
    // An officer may have accepted or withdrawn a change meanwhile.
    if (signed() === before) return { ...report, arrived, under: digestsOf(known) };
  }
}

/** Resolves with a report that isn't valid only if the bank has changed its page. */
async function check(site: Site, known: Amended, asked: Application, proof: Uint8Array, arrived: string) {
  const { settings, read } = site;
  // The template and the reference are our own record's. trust.json is read anew, for its revocations.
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
