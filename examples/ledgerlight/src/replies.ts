// What the back end tells the borrower's pages. None of it comes from the bank.

import type { Step } from "./handover.js";
import type { Outcome } from "./store.js";

/** How an application has ended, or that it waits because the bank has changed its page, as the id of its card. */
export type Told = Outcome | "declined_by_officer" | "withdrawn" | "changed";

/** For the applicant. */
export interface Progress {
  outcome?: Told;
  /** The loan, or else the newest decision, which stays while a later application is undecided. */
  decided?: { outcome: Told; applicant: string };
  /** The application that is being finished on a computer. */
  handover?: { step: Step; link: string; applicant: string; bank: number };
}

/** For the computer that opened a link. */
export interface Visit {
  step: Step;
  applicant: string;
  code: string;
  outcome?: Told;
}
