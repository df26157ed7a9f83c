// Failures as plain data, which keeps its fields on the way out of a worker.

import { BlindnotaryError, type FailureFacts } from "blindnotary";

export interface Failure extends FailureFacts {
  message: string;
}

export type Outcome<T> = { value: T; failure?: undefined } | { failure: Failure };

/** A failure that the library didn't name. */
export function ownFailure(kind: string, message: string): Failure {
  return { kind, party: "local", advice: "give_up", message };
}

export async function attempt<T>(work: () => Promise<T>): Promise<Outcome<T>> {
  try {
    return { value: await work() };
  } catch (error) {
    if (error instanceof BlindnotaryError) {
      return { failure: { ...error, message: error.message } };
    }
    return { failure: ownFailure("internal", error instanceof Error ? error.message : String(error)) };
  }
}
