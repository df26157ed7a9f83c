// Finishing on a computer what was begun on a phone.
//
// A fraudster could send the link to someone else, whose bank would then vouch for the fraudster's loan. So the link
// works once, and the computer shows whose application it is and a code, which only the phone can enter. A
// victim can be talked into reading out that code, so an officer decides every such application.

import { randomBytes, randomInt } from "node:crypto";

/** The time for each step: opening the link, entering the code, and starting the login. */
export const STEP_MS = 15 * 60_000;
const GUESSES = 5;

export interface Handover {
  /** The link's secret. */
  token: string;
  code: string;
  guessesLeft: number;
  /** The browser that opened the link. */
  computer?: string;
  isConfirmed: boolean;
  /** When the present step's time is up, in milliseconds since 1970. */
  untilMs: number;
}

/** What is awaited, or why nothing is. */
export type Step = "link" | "code" | "login" | "expired" | "locked";

export function begin(nowMs: number): Handover {
  return {
    token: randomBytes(16).toString("base64url"),
    code: String(randomInt(1e6)).padStart(6, "0"),
    guessesLeft: GUESSES,
    isConfirmed: false,
    untilMs: nowMs + STEP_MS,
  };
}

export function stepOf({ guessesLeft, untilMs, computer, isConfirmed }: Handover, nowMs: number): Step {
  if (guessesLeft === 0) return "locked";
  if (nowMs >= untilMs) return "expired";
  if (computer === undefined) return "link";
  return isConfirmed ? "login" : "code";
}

/** Gives the link to the first browser that asks in time. */
export function claim(handover: Handover, computer: string, nowMs: number): Handover {
  return stepOf(handover, nowMs) === "link" ? { ...handover, computer, untilMs: nowMs + STEP_MS } : handover;
}

/** Takes what was typed on the phone. */
export function enter(handover: Handover, typed: string, nowMs: number): Handover {
  if (stepOf(handover, nowMs) !== "code") return handover;
  if (typed.normalize("NFKC").replace(/[\s-]/g, "") !== handover.code) {
    return { ...handover, guessesLeft: handover.guessesLeft - 1 };
  }
  return { ...handover, isConfirmed: true, untilMs: nowMs + STEP_MS };
}
