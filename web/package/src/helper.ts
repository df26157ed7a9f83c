// A worker that starts on the lender's proof while the session runs. The module reads its results like a socket's.

import { rust } from "./module.js";
import { Socket } from "./socket.js";

/** All that the worker is ever sent. */
export interface Order {
  module: WebAssembly.Module;
  seeds: Uint8Array;
}

/** A worker that is stopped can't wipe its memory, so one that is no longer needed has this long to finish. */
const FINISHING_MS = 30_000;

/** The seeds and the pieces are as secret as the session's keys, so every copy is wiped. */
class Helper extends Socket {
  readonly #worker = new Worker(new URL("./helper-worker.js", import.meta.url), { type: "module" });
  #pieces: Uint8Array[] = [];
  isOpen = true;

  constructor(seeds: Uint8Array) {
    super();
    this.#worker.onmessage = ({ data }: MessageEvent<Uint8Array | null>) => {
      if (!data) return this.#stop();
      if (!this.isOpen) return void data.fill(0);
      this.#pieces.push(data);
      this.received(data);
    };
    this.#worker.onerror = (event) => {
      event.preventDefault();
      this.#stop();
    };
    const order: Order = { module: rust.compiled_module() as WebAssembly.Module, seeds: seeds.slice() };
    this.#worker.postMessage(order, [order.seeds.buffer]);
  }

  async connect(): Promise<void> {}

  write(): void {}

  close(): void {
    this.isOpen = false;
    // One that has been read is wiped and freed already.
    for (const piece of this.#pieces.splice(0)) if (piece.length > 0) piece.fill(0);
    setTimeout(() => this.#worker.terminate(), FINISHING_MS);
  }

  #stop(): void {
    this.#worker.terminate();
    this.ended();
  }
}

/** Where there is no worker to be had, this throws or the socket ends, and the module does that work itself. */
export function helper(seeds: Uint8Array): Socket {
  if (!(navigator.hardwareConcurrency > 1)) throw new Error("a worker would only hold the session up");
  checkWorkersAreSafe();
  return new Helper(seeds);
}

/**
 * In Firefox, a worker that starts another just after opening a WebSocket sometimes hangs for ever in that call. Only
 * Chromium is known not to.
 */
export function checkWorkersAreSafe(): void {
  if (typeof document === "undefined" && !navigator.userAgent.includes("Chrome/")) throw new Error("it isn't safe");
}
