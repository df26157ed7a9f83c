// Slows every thread of a browser, as a weak processor would. DevTools slows only the page's own, and no worker.

import { once } from "node:events";
import { Worker } from "node:worker_threads";

/** It has a thread to itself, since Node's timers are too coarse. */
const DUTY_CYCLE = `
  const { groups, factor, stopped } = require("node:worker_threads").workerData;
  while (!Atomics.load(stopped, 0)) {
    const resumed = performance.now();
    Atomics.wait(stopped, 0, 0, 1);
    for (const group of groups) process.kill(-group, "SIGSTOP");
    Atomics.wait(stopped, 0, 0, (factor - 1) * (performance.now() - resumed));
    for (const group of groups) process.kill(-group, "SIGCONT");
  }`;

/** While `work` runs, the processes of these groups get only one millisecond in every `factor`. */
export async function throttled<T>(groups: number | number[], factor: number, work: () => Promise<T>): Promise<T> {
  if (factor === 1) return work();
  const stopped = new Int32Array(new SharedArrayBuffer(4));
  const cycle = new Worker(DUTY_CYCLE, {
    eval: true,
    execArgv: [],
    workerData: { groups: [groups].flat(), factor, stopped },
  });
  await once(cycle, "online");
  try {
    return await work();
  } finally {
    Atomics.store(stopped, 0, 1);
    await once(cycle, "exit");
  }
}
