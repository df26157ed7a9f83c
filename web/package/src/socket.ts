// The sockets that the WebAssembly module reads and writes. Its side is crates/wasm/src/platform.rs.

import { environment } from "./environment.js";
import type { Server } from "./spares.js";

/** A message's length, and `performance.now()` when it came. */
export interface Heard {
  bytes: number;
  atMs: number;
}

/** Opens sockets. Neither call waits. */
export interface Transport {
  notary(address: string): Socket;
  /** The relays to choose from, each as `URL` or `REGION=URL`. With none, servers are reached directly. */
  relays: string[];
  server(host: string, port: number, relay?: string): Socket;
  /** The last message from any notary, while one is connected. The module asks only where there are relays. */
  lastFromNotaries?(): Heard | undefined;
  /** Where a way to a server can be made ready without its noticing. */
  spares?: { renew(servers: Server[]): void; close(): void };
}

/** No session has more than this unread, so a peer that sends more is cut off. */
const MAX_UNREAD = 160 << 20;
/** What keeping a chunk costs, besides its bytes. */
const CHUNK_OVERHEAD = 128;

/** A byte stream. */
export abstract class Socket {
  #chunks: Uint8Array[] = [];
  #taken: Uint8Array | undefined;
  #unread = 0;
  #end: Error | "closed" | undefined;
  #waiting: (() => void)[] = [];
  bytesReceived = 0;

  /** Whether it has yet to be closed. */
  abstract get isOpen(): boolean;
  /** Resolves once all is done that the other end won't notice. */
  async located(): Promise<void> {}
  /** Resolves once bytes may be written. */
  abstract connect(): Promise<void>;
  /** `bytes` is a view of the module's memory, and is valid only during the call. None closes the half that writes to a server. */
  abstract write(bytes: Uint8Array<ArrayBuffer>): void;
  abstract close(): void;
  /** Whether the first bytes that were written have left. */
  hasSent(): boolean {
    return true;
  }
  /** How many messages have come from its relay, if it has one. The module judges the relay's health by this. */
  relayMessages(): number | undefined {
    return undefined;
  }
  /** Gives up a relay that the module has found silent. */
  leaveRelay(): void {}

  /**
   * The next bytes, an empty array at the end of the stream, or undefined if nothing has come yet. They are valid until
   * the next call.
   */
  take(): Uint8Array | undefined {
    if (this.#taken) environment.free(this.#taken.fill(0));
    const chunk = (this.#taken = this.#chunks.shift());
    if (chunk) {
      this.#unread -= chunk.length + CHUNK_OVERHEAD;
      return chunk;
    }
    if (this.#end instanceof Error) throw this.#end;
    return this.#end && new Uint8Array();
  }

  /** Resolves when `take` has something new. */
  readable(): Promise<void> {
    return new Promise((resolve) => this.#waiting.push(resolve));
  }

  /** Takes over `chunk` and its buffer. */
  protected received(chunk: Uint8Array): void {
    if (this.#end || chunk.length === 0) return;
    this.bytesReceived += chunk.length;
    this.#unread += chunk.length + CHUNK_OVERHEAD;
    if (this.#unread > MAX_UNREAD) {
      this.ended(new Error("the other end sent more than any session needs"));
      this.close();
      return;
    }
    this.#chunks.push(chunk);
    this.#wake();
  }

  protected ended(error?: Error): void {
    this.#end ??= error ?? "closed";
    this.#wake();
  }

  #wake(): void {
    for (const resolve of this.#waiting.splice(0)) resolve();
  }
}
