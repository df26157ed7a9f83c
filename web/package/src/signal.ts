// Telling a proof that waits for its login that the login is about to end.

import { Counting } from "./counting.js";
import { call, rust, usage } from "./module.js";

export interface SignalOptions {
  /** The count that `onSessionsLost` last gave, for this bank. */
  sessionsLost?: number;
  /**
   * Hears how many sessions would be charged to the next login if the program ended now. A notary can test a guess in
   * a handshake, so one that fails before the login counts against it. Store the number if your program, such as a
   * tab, may end in between. It goes back to 0 just after the login's own `onSessionsLost` has taken it over.
   * A promise that it returns is awaited.
   */
  onSessionsLost?: (count: number) => unknown;
}

/** The event by which a signal tells its proofs that its count couldn't be stored. */
export const UNSTORED = "blindnotary-unstored";

const inModule = new WeakMap<EventTarget, () => rust.Signal>();
const countings = new WeakMap<EventTarget, Counting>();

/** Give it to `proveTemplate` as `loggingIn`. Use one for each borrower, and keep it across calls. */
export class LoginSignal extends EventTarget {
  constructor({ sessionsLost = 0, onSessionsLost }: SignalOptions = {}) {
    super();
    if (sessionsLost !== sessionsLost >>> 0) throw usage("`sessionsLost` must be a count");
    let signal: rust.Signal | undefined;
    const counting = new Counting();
    countings.set(this, counting);
    const store = counting.storing(onSessionsLost, (detail) =>
      this.dispatchEvent(new CustomEvent(UNSTORED, { detail })),
    );
    inModule.set(this, () => (signal ??= new rust.Signal(sessionsLost, store)));
  }

  /**
   * Call this when the borrower submits a password or a code. The sessions then do their handshakes with the server,
   * in about a second. If the login hasn't ended 15 s later, each is thrown away with its download and prepared again.
   * So one proof heeds at most three such calls.
   */
  submitted(): void {
    // If the module can't be loaded, the proof says so.
    call(() => inModule.get(this)!().submitted()).catch(() => {});
  }
}

/** The module's side of a `LoginSignal`, for one proof. */
export function shareSignal(target: EventTarget | undefined): rust.Signal | undefined {
  return target && inModule.get(target)?.().share();
}

/** A `LoginSignal`'s stores take turns with those of its proofs, since a count moves from one to the other. */
export function countingOf(target: EventTarget | undefined): Counting | undefined {
  return target ? countings.get(target) : undefined;
}
