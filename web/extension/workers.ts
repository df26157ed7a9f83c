// The workers of the borrower's tab: the flow's, and those that help it where memory can be shared.

import type { FlowStart } from "blindnotary/host";

declare const HAS_THREADS: boolean;

/** Each takes about 10 MiB, and with six a large page would take the tab past 350. */
const MOST_THREADS = 4;

/** The tab owns them all, since the flow's worker would wait for ever for a helper that has failed. */
export class Workers {
  readonly flow = new Worker("worker.js");
  readonly #helpers = Array.from(
    { length: HAS_THREADS ? Math.min(navigator.hardwareConcurrency, MOST_THREADS) - 1 : 0 },
    () => new Worker("thread.js"),
  );

  constructor(onError: (message: string) => void) {
    this.flow.onerror = ({ message }) => onError(message);
    // A script that can't be loaded has no message. The flow then works alone.
    for (const helper of this.#helpers) helper.onerror = ({ message }) => message && onError(message);
  }

  /** The module's memory goes straight from one worker to another. */
  start(start: FlowStart): void {
    const ports = this.#helpers.map((helper) => {
      const { port1, port2 } = new MessageChannel();
      helper.postMessage(null, [port1]);
      return port2;
    });
    this.flow.postMessage(start, ports);
  }

  terminate(): void {
    for (const worker of [this.flow, ...this.#helpers]) worker.terminate();
  }
}
