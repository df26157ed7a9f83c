// Long arithmetic runs in workers, so that the calling thread goes on serving sessions. Each worker has its own instance
// of the module. Whatever no worker can do is done on the calling thread, in its turn.

import { environment, type TaskWorker } from "./environment.js";
import { checkWorkersAreSafe } from "./helper.js";
import { errorOf, rust } from "./module.js";
import { type Answer, type FromWorker, type Order, type Preview, type Result, type Task, TASKS } from "./tasks.js";
import { LARGE_BYTES, Turn } from "./turns.js";

/** Each can take a gigabyte over the largest page. */
const MOST_WORKERS = 4;
/** A module's memory never shrinks, so an idle worker ends after this long. */
const IDLE_MS = 10_000;
/** A worker whose script is empty, or never arrives, reports no error. */
const STARTING_MS = 10_000;

interface Job {
  order: Order;
  turn: Turn;
  preview: Preview;
  /** Is given nothing if no worker could do it. */
  finish: (answer?: Answer) => void;
}

const queue: Job[] = [];
const runners = new Set<Runner>();

/** A worker, which takes one job after another from the queue. */
class Runner {
  readonly #worker = (environment.taskWorker?.start ?? startInBrowser)(
    (message) => this.#hear(message),
    () => this.#fail(),
  );
  readonly #starting = setTimeout(() => this.#fail(), STARTING_MS);
  #job: Job | undefined;
  #retirement: ReturnType<typeof setTimeout> | undefined;

  constructor() {
    this.#worker.post(rust.compiled_module() as WebAssembly.Module);
    runners.add(this);
  }

  get isIdle(): boolean {
    return !this.#job;
  }

  run(job: Job): void {
    clearTimeout(this.#retirement);
    this.#job = job;
    this.#worker.keepProgramAlive(true);
    const file = job.order.file.slice();
    this.#worker.post({ ...job.order, file }, [file.buffer]);
  }

  #hear(message: FromWorker): void {
    if (!runners.has(this)) return;
    if ("hasStarted" in message) return clearTimeout(this.#starting);
    if ("preview" in message) return this.#job?.preview(message.preview);
    this.#job?.finish(message);
    this.#job = undefined;
    this.#worker.keepProgramAlive(false);
    this.#retirement = setTimeout(() => runners.delete(this) && this.#worker.post(null), IDLE_MS);
    (this.#retirement as Partial<NodeJS.Timeout>).unref?.();
    dispatch();
  }

  #fail(): void {
    clearTimeout(this.#starting);
    this.#worker.terminate();
    if (!runners.delete(this)) return;
    this.#job?.finish();
    dispatch();
  }
}

function startInBrowser(hear: (message: FromWorker) => void, fail: () => void): TaskWorker {
  checkWorkersAreSafe();
  const worker = new Worker(new URL("./task-worker.js", import.meta.url), { type: "module" });
  worker.onmessage = ({ data }: MessageEvent<FromWorker>) => hear(data);
  worker.onerror = (event) => {
    event.preventDefault();
    fail();
  };
  return {
    post: (message, transfer = []) => worker.postMessage(message, transfer),
    keepProgramAlive() {},
    terminate: () => worker.terminate(),
  };
}

function dispatch(): void {
  const cores = environment.taskWorker?.cores ?? globalThis.navigator?.hardwareConcurrency ?? 1;
  const most = Math.min(Math.max(cores - 1, 1), MOST_WORKERS);
  while (queue.length > 0) {
    const idle = [...runners].find(({ isIdle }) => isIdle);
    if (!idle && runners.size >= most) return;
    const job = queue.shift()!;
    let runner = idle;
    try {
      if (job.turn.hasEnded) job.finish();
      else (runner ??= new Runner()).run(job);
    } catch {
      runners.delete(runner!);
      job.finish();
    }
  }
}

/** Resolves with nothing if the work is left to this thread. A lone call's short work is quickest there. */
function inWorker(turn: Turn, order: Order, preview: Preview): Promise<Answer | undefined> {
  return new Promise((finish) => {
    if (turn.isAlone && order.file.length < LARGE_BYTES) return finish(undefined);
    queue.push({ order, turn, preview, finish });
    dispatch();
  });
}

/** Does a call's whole work on a capture or a proof. */
export async function offline<Name extends Task>(order: Order<Name>): Promise<Result<Name>> {
  const turn = new Turn();
  try {
    const answer = await inWorker(turn, order, () => {});
    if (answer && "failure" in answer) throw errorOf(answer.failure);
    if (answer) return answer.result as Result<Name>;
    await turn.beforeArithmetic(order.file.length);
    return TASKS[order.task](order.file, order.text, () => {}) as Result<Name>;
  } finally {
    turn.end();
  }
}

/**
 * What the module offers a proof's slow part to. It then drafts the proof itself, so it meets any refusal that the
 * worker did, and knows best how to word it.
 */
export function delegate(turn: Turn, preview: Preview = () => {}) {
  return async (capture: Uint8Array, choices: string): Promise<Uint8Array | undefined> => {
    const answer = await inWorker(turn, { task: "slowPart", file: capture, text: choices }, preview);
    capture.fill(0);
    if (!answer) return undefined;
    // What is left is short, so it needn't wait for other calls.
    turn.fetched();
    return "result" in answer ? (answer.result as Result<"slowPart">) : undefined;
  };
}
