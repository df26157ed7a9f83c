// Applications, as files. In a database, put a unique index on the sessions' ids.

import { randomBytes } from "node:crypto";
import {
  closeSync,
  existsSync,
  fsyncSync,
  mkdirSync,
  openSync,
  readdirSync,
  readFileSync,
  renameSync,
  rmSync,
  writeFileSync,
} from "node:fs";
import { dirname, join } from "node:path";

import type { Change, FailureReport } from "blindnotary";

import type { Detour } from "./detour.js";
import type { Handover } from "./handover.js";
import { compareNames, mayBeOnePerson } from "./names.js";
import type { Statements } from "./statements.js";

/** `referred` waits for a loan officer. */
export type Outcome = "approved" | "declined" | "referred";

const AMENDMENT = ".amendment";
const WITHDRAWN = ".withdrawn";
const STATEMENTS = ".statements";

/** The reason of each decision that a person made. */
export const BY_OFFICER = "By a loan officer";
export const OTHER_LOAN = "Someone of this name has a loan, or is waiting for one";
export const WAS_DECLINED = "A loan officer has declined someone of this name";

export const NOT_VALID = "The proof isn't valid, and no amendment can make it so. Ask for other evidence";
export const PAGE_CHANGED = "The bank's page had changed, so the proof wasn't valid";
/** How each of a decision's `facts` starts that is an accepted change. */
export const ACCEPTED = "Accepted: ";

export interface Decision {
  outcome: Outcome;
  /** For the officer. */
  reason: string;
  /** Once an officer has decided, why it was referred. */
  referral?: string;
  holder: string;
  /** What else the proof establishes, in sentences. */
  facts: string[];
  server: string;
  sessions: string[];
  /** When its proof came. */
  arrived?: string;
  /** Why its proof isn't valid, or is so no longer. */
  warnings?: string[];
}

export interface Application {
  /** Nobody can guess it, so it also serves as the applicant's key to the application. */
  reference: string;
  /** Who applied. */
  customer: string;
  applicant: string;
  template: string;
  opened: string;
  /** The last failure that the borrower chose to report. */
  report?: Omit<FailureReport, "template"> & { at: string };
  /** How its kept proof's pages depart from the template, by the borrower's word, when that proof came, and whose it is. */
  change?: { changes?: Change[]; arrived?: string; holder?: string };
  /** The digests of the amendments under which its kept proof was last verified. */
  verifiedUnder?: string[];
  /** Why its kept proof was refused when it was verified again. */
  refusal?: string;
  /** Whether it has had a proof that no longer decides it. */
  wasSentBack?: boolean;
  /** The link for finishing on a computer. A customer has one at most that is undecided. */
  handover?: Handover;
  /** The link for logging in through the app. */
  detour?: Detour;
  /** Whether any link has let another browser log in for it. */
  wasHandedOver?: boolean;
  /** Whether its applicant has given it up. No proof decides it then. */
  isWithdrawn?: boolean;
  decision?: Decision & { at: string };
}

export class Store {
  readonly #applications = new Map<string, Application>();

  constructor(
    readonly folder: string,
    readonly now: () => number = Date.now,
  ) {
    const first = mkdirSync(folder, { recursive: true });
    for (let made = folder; first && made.startsWith(first); made = dirname(made)) syncFolder(dirname(made));
    // The last run may have been killed between a rename and its sync.
    syncFolder(folder);
    for (const file of readdirSync(folder).filter((name) => name.endsWith(".json"))) {
      const application = JSON.parse(readFileSync(join(folder, file), "utf8")) as Application;
      this.#applications.set(application.reference, application);
    }
  }

  /** Asking twice for the same gives the same application, until it is decided or withdrawn. */
  open(customer: string, applicant: string, template: string): Application {
    const same = this.undecidedOf(customer).find((it) => it.applicant === applicant && it.template === template);
    const reference = `LL-${randomBytes(10).toString("hex")}`;
    return same ?? this.#save({ reference, customer, applicant, template, opened: this.#date() });
  }

  find(reference: string): Application | undefined {
    return this.#applications.get(reference);
  }

  /** The newest first. */
  all(): Application[] {
    return [...this.#applications.values()].sort((a, b) => b.opened.localeCompare(a.opened));
  }

  of(customer: string): Application[] {
    return this.all().filter((application) => application.customer === customer);
  }

  undecidedOf(customer: string): Application[] {
    return this.of(customer).filter(({ decision, isWithdrawn }) => !decision && !isWithdrawn);
  }

  /** The application that this customer opened, or that was decided, last. */
  latestOf(customer: string): Application | undefined {
    const changed = ({ decision, opened }: Application): string => decision?.at ?? opened;
    const rank = ({ decision }: Application): number => (decision ? 0 : 1);
    return this.of(customer).sort((a, b) => changed(b).localeCompare(changed(a)) || rank(a) - rank(b))[0];
  }

  /** The decision that counts for a customer: the one that wasn't declined, or else their latest application's. */
  decisionOf(customer: string): Decision | undefined {
    const decisions = this.of(customer).flatMap(({ decision }) => decision ?? []);
    return decisions.find(isStanding) ?? this.latestOf(customer)?.decision;
  }

  /** The application that is this customer's loan, or else the one that was decided last. */
  lastDecidedOf(customer: string): Application | undefined {
    const decided = this.of(customer).filter(({ decision }) => decision);
    decided.sort((a, b) => b.decision!.at.localeCompare(a.decision!.at));
    return decided.find(({ decision }) => isStanding(decision)) ?? decided[0];
  }

  /** Whether someone who may be this holder has a loan, or is waiting for one, under another reference. */
  hasOtherLoan(reference: string, holder: string): boolean {
    return this.#namesakes(reference, holder).some(isStanding);
  }

  /** Whether an officer has declined this customer, or someone who may be this holder. Only an officer may undo that. */
  wasDeclined({ reference, customer }: Application, holder: string): boolean {
    const own = this.of(customer).flatMap(({ decision }) => decision ?? []);
    return [...own, ...this.#namesakes(reference, holder)].some(isDeclinedByOfficer);
  }

  /** The decisions under other references on someone who may be this holder. */
  #namesakes(reference: string, holder: string): Decision[] {
    const own = this.all().find((it) => it.reference === reference);
    return this.all().flatMap(({ reference: other, applicant, decision }) => {
      if (other === reference || !decision) return [];
      // Two banks may spell one holder in ways that no rule joins, so the names that were typed count too.
      // Anyone can type anything, so those must be the same.
      const isAlike =
        mayBeOnePerson(decision.holder, holder) || compareNames(applicant, own?.applicant ?? "") === "same";
      return isAlike ? [decision] : [];
    });
  }

  hasSeen(sessions: string[]): boolean {
    return this.all().some(({ decision }) => decision?.sessions.some((session) => sessions.includes(session)));
  }

  /** Anyone can check it again later. */
  keepProof({ reference }: Application, proof: Uint8Array): void {
    this.#replace(`${reference}.proof`, proof);
  }

  /** What its proof shows of transactions and documents, if anything. */
  keepStatements({ reference }: Application, statements: Statements | undefined): void {
    if (statements) this.#replace(reference + STATEMENTS, JSON.stringify(statements));
    else rmSync(join(this.folder, reference + STATEMENTS), { force: true });
  }

  hasStatements({ reference, decision }: Application): boolean {
    return isProved(decision) && existsSync(join(this.folder, reference + STATEMENTS));
  }

  statementsOf(application: Application): Statements | undefined {
    if (!this.hasStatements(application)) return undefined;
    return JSON.parse(readFileSync(join(this.folder, application.reference + STATEMENTS), "utf8")) as Statements;
  }

  proofOf({ reference }: Application): Uint8Array {
    return readFileSync(join(this.folder, `${reference}.proof`));
  }

  /** Notes the changes for which its kept proof needs an amendment. That undoes a referral. */
  awaitAmendment(application: Application, change: Application["change"]): void {
    const wasSentBack = application.wasSentBack || !!this.find(application.reference)?.decision;
    this.#save({ ...application, change, decision: undefined, refusal: undefined, wasSentBack });
  }

  /** Its kept proof no longer counts, and its applicant can start again. */
  sendBack(application: Application, refusal: string): void {
    this.#save({ ...application, change: undefined, decision: undefined, refusal, wasSentBack: true });
  }

  /** The text of each amendment that an officer has signed, by its name. */
  amendments(): Map<string, string> {
    const files = readdirSync(this.folder).filter((file) => file.endsWith(AMENDMENT));
    return new Map(files.map((it) => [it.slice(0, -AMENDMENT.length), readFileSync(join(this.folder, it), "utf8")]));
  }

  keepAmendment(name: string, text: string): void {
    this.#replace(name + AMENDMENT, text);
    syncFolder(this.folder);
  }

  withdrawAmendment(name: string): void {
    const file = join(this.folder, name);
    if (this.amendments().has(name)) renameSync(file + AMENDMENT, `${file}.${this.withdrawals() + 1}${WITHDRAWN}`);
    syncFolder(this.folder);
  }

  /** How often an officer has withdrawn an amendment. */
  withdrawals(): number {
    return readdirSync(this.folder).filter((file) => file.endsWith(WITHDRAWN)).length;
  }

  awaitsAmendment(application: Application): boolean {
    return application.change !== undefined && !application.isWithdrawn && !this.endOf(application);
  }

  decide(application: Application, decision: Decision): void {
    const at = application.decision?.at ?? this.#date();
    this.#save({ ...application, refusal: undefined, decision: { ...decision, at } });
  }

  report(application: Application, report: Omit<FailureReport, "template">): void {
    this.#save({ ...application, report: { ...report, at: this.#date() } });
  }

  /** Ends the application, and its link. */
  withdraw(application: Application): void {
    this.setDetour({ ...application, handover: undefined, isWithdrawn: true }, undefined);
  }

  setHandover(application: Application, handover: Handover): void {
    if (handover === application.handover) return;
    this.#save({ ...application, handover, wasHandedOver: application.wasHandedOver || handover.isConfirmed });
  }

  /** A proof is kept only as long as its code. */
  setDetour(application: Application, detour: Detour | undefined): void {
    this.#save({ ...application, detour });
    if (!detour?.held) rmSync(join(this.folder, `${application.reference}.held`), { force: true });
  }

  /** Holds this `proof` in place of any earlier one. That one's code ends first, so that a crash can't pair them. */
  hold(application: Application, detour: Detour, proof: Uint8Array): void {
    this.setDetour(application, { ...detour, held: undefined });
    this.#replace(`${application.reference}.held`, proof);
    this.setDetour(application, detour);
  }

  noteHandover(application: Application): void {
    this.#save({ ...application, wasHandedOver: true });
  }

  heldProofOf({ reference }: Application): Uint8Array {
    return readFileSync(join(this.folder, `${reference}.held`));
  }

  /** The decision that has ended an application: its own, or its customer's loan under another reference. */
  endOf({ decision, customer }: Application): Decision | undefined {
    return decision ?? [this.decisionOf(customer)].find(isStanding);
  }

  #date(): string {
    return new Date(this.now()).toISOString();
  }

  /** A crash leaves the old file or the new one, and never a torn one. */
  #replace(name: string, content: string | Uint8Array): void {
    const file = join(this.folder, name);
    writeFileSync(`${file}.new`, content, { flush: true });
    renameSync(`${file}.new`, file);
  }

  #save(application: Application): Application {
    this.#replace(`${application.reference}.json`, JSON.stringify(application));
    // A restart would find it even if the sync fails, so from here on it counts.
    this.#applications.set(application.reference, application);
    syncFolder(this.folder);
    return application;
  }
}

/** Whether this is a loan, or may become one. Its customer can't apply for another. */
export function isStanding(decision: Decision | undefined): boolean {
  return decision?.outcome === "approved" || decision?.outcome === "referred";
}

/** Whether this was decided on a valid proof. */
export function isProved(decision: Decision | undefined): boolean {
  return !!decision && ![NOT_VALID, PAGE_CHANGED].includes(decision.referral ?? decision.reason);
}

/** Whether this is a loan, or may become one, whose proof is valid only under amendments. */
export function restsOnAmendments(decision: Decision | undefined): boolean {
  return isStanding(decision) && isProved(decision) && decision!.facts.some((fact) => fact.startsWith(ACCEPTED));
}

export function isDeclinedByOfficer(decision: Decision | undefined): boolean {
  return decision?.outcome === "declined" && decision.reason === BY_OFFICER;
}

/** Until its folder is synced, a power cut can undo a rename or a new file. Windows has no such call. */
function syncFolder(folder: string): void {
  if (process.platform === "win32") return;
  const handle = openSync(folder, "r");
  try {
    fsyncSync(handle);
  } finally {
    closeSync(handle);
  }
}
