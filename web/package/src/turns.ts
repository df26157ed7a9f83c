// Arithmetic on the calling thread, where no worker has done it. It stops every session's signs of life, and a notary
// ends a silent session. So pieces run one at a time, and a long one waits for the calls that are fetching.

import type { Socket } from "./socket.js";

/** A larger page, capture or proof can take seconds. */
export const LARGE_BYTES = 256 << 10;
const PAUSE_MS = 20;

const turns = new Set<Turn>();
/** The calls whose long arithmetic is waiting. */
const waiting = new Set<Turn>();
/** The calls that were fetching when the first of those began to wait. These never wait for them, and others do. */
let awaited: Turn[] = [];
/** Resolves once the last piece is over, and timers and sockets have had the thread since. */
let free = Promise.resolve();

/** One call's use of the thread. */
export class Turn {
  #hasLogin = false;
  #servers: Socket[] = [];

  constructor() {
    turns.add(this);
  }

  get isAlone(): boolean {
    return turns.size === 1;
  }

  get hasEnded(): boolean {
    return !turns.has(this);
  }

  /** A connection to a server may carry a handshake that is done ahead of the login. */
  get #isFetching(): boolean {
    return !this.hasEnded && (this.#hasLogin || this.#servers.some(({ isOpen }) => isOpen));
  }

  /** Resolves once the call may send its requests. */
  async beforeFetching(): Promise<void> {
    while (waiting.size > 0 && !awaited.includes(this) && !this.hasEnded) await pause();
    this.#hasLogin = true;
  }

  watch(server: Socket): Socket {
    this.#servers.push(server);
    return server;
  }

  /** Says that the call's sessions are over. */
  fetched(): void {
    this.#hasLogin = false;
    this.#servers = [];
  }

  /** Resolves once the call may work on this many bytes: by default, all that servers have sent since `fetched`. */
  async beforeArithmetic(bytes = this.#servers.reduce((sum, server) => sum + server.bytesReceived, 0)): Promise<void> {
    if (bytes >= LARGE_BYTES && !this.hasEnded) {
      this.fetched();
      if (waiting.size === 0) awaited = [...turns].filter((turn) => turn.#isFetching);
      waiting.add(this);
      while (!this.hasEnded && awaited.some((turn) => turn.#isFetching)) await pause();
    }
    const own = free;
    // The first pause runs out during the work. Node would follow it with the next piece before it read any socket.
    free = own.then(pause).then(pause);
    await own;
    this.#stopWaiting();
  }

  end(): void {
    turns.delete(this);
    this.#stopWaiting();
  }

  #stopWaiting(): void {
    waiting.delete(this);
    if (waiting.size === 0) awaited = [];
  }
}

function pause(): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
}
