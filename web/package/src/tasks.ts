// The long arithmetic, as functions whose arguments and results can pass between threads.

import { type Failure, failureOf, rust, unpack } from "./module.js";
import type { Disclosed, Verified } from "./types.js";

/** Is given the JSON of all that a proof will show. */
export type Preview = (json: string) => void;

export const TASKS = {
  verify(proof: Uint8Array, demands: string): Verified {
    const outcome = rust.verify(proof, demands);
    const body = outcome.body() as Verified["body"];
    return { ...unpack<Verified>(outcome).fields, ...(body && { body }) };
  },
  disclose(capture: Uint8Array, choices: string): Disclosed {
    const { fields, proof } = unpack<Pick<Disclosed, "view">>(rust.disclose(capture, choices));
    return { ...fields, proof };
  },
  candidates: (capture: Uint8Array, field: string) => rust.candidates(capture, field),
  slowPart: (capture: Uint8Array, choices: string, preview: Preview) => rust.slow_part(capture, choices, preview),
};

export type Task = keyof typeof TASKS;
export type Result<Name extends Task> = ReturnType<(typeof TASKS)[Name]>;

export interface Order<Name extends Task = Task> {
  task: Name;
  file: Uint8Array;
  text: string;
}

/** What a worker is sent: the module, then one order at a time, and null when it is to end. */
export type ToWorker = WebAssembly.Module | Order | null;
export type Answer = { result: unknown } | { failure: Failure };
export type FromWorker = { hasStarted: true } | { preview: string } | Answer;

/** A worker's listener. It throws if the module can't go on, which ends the worker. */
export function serving(post: (message: FromWorker) => void, end: () => void): (message: ToWorker) => void {
  let memory: WebAssembly.Memory | undefined;
  const wipe = () => memory && new Uint8Array(memory.buffer).fill(0);
  return (message) => {
    if (message === null) return (wipe(), end());
    if (!("task" in message)) {
      ({ memory } = rust.initSync({ module: message }));
      return post({ hasStarted: true });
    }
    const { task, file, text } = message;
    try {
      post({ result: TASKS[task](file, text, (preview) => post({ preview })) });
    } catch (thrown) {
      if (thrown instanceof rust.Outcome) return post({ failure: failureOf(thrown) });
      wipe();
      throw thrown;
    } finally {
      file.fill(0);
    }
  };
}
