// The entry point for Node, which has files and TCP and so needs no relay.

import { readFile } from "node:fs/promises";
import { connect, type Socket as Tcp } from "node:net";
import { availableParallelism } from "node:os";
import { Worker } from "node:worker_threads";

import NodeWebSocket from "ws";

import * as countFiles from "./count-files.js";
import { environment } from "./environment.js";
import { Socket } from "./socket.js";

export * from "./index.js";

class Direct extends Socket {
  #socket: Tcp | undefined;

  constructor(
    readonly host: string,
    readonly port: number,
  ) {
    super();
  }

  get isOpen(): boolean {
    return this.#socket?.destroyed === false;
  }

  connect(): Promise<void> {
    return new Promise((resolve, reject) => {
      const socket = (this.#socket = connect({ host: this.host, port: this.port, noDelay: true }, resolve));
      socket.on("data", (chunk: Buffer) => this.received(chunk));
      socket.on("error", reject);
      socket.on("close", () => this.ended());
    });
  }

  write(bytes: Uint8Array): void {
    if (bytes.length === 0) this.#socket?.end();
    else if (this.#socket?.writable) this.#socket.write(bytes.slice());
  }

  close(): void {
    this.#socket?.destroy();
  }
}

/**
 * Doesn't wait for the peer to answer its closing. A frozen peer would keep the program from ending, and a curious one
 * could time the arithmetic that follows on this thread. Node's own WebSocket can't be cut off so.
 */
class Closable extends NodeWebSocket {
  override close(code?: number, reason?: string | Buffer): void {
    super.close(code, reason);
    this.terminate();
  }
}

environment.webSocket = (url) => new Closable(url, { perMessageDeflate: false }) as unknown as WebSocket;
environment.load = readFile;
environment.counts = countFiles;
// Node's sockets may cut several chunks from one buffer.
environment.free = () => {};
environment.taskWorker = {
  cores: availableParallelism(),
  start(hear, fail) {
    // A worker refuses some of the program's own flags, such as --input-type.
    const worker = new Worker(new URL("./node-task-worker.js", import.meta.url), { execArgv: [] });
    worker.on("message", hear).on("error", fail).on("exit", fail);
    return {
      post: (message, transfer) => worker.postMessage(message, transfer),
      keepProgramAlive: (keeps) => (keeps ? worker.ref() : worker.unref()),
      terminate: () => void worker.terminate(),
    };
  },
};
environment.direct = (resolve, overWebSocket) => ({
  relays: [],
  notary(address) {
    if (address.includes("://")) return overWebSocket.notary(address);
    const colon = address.lastIndexOf(":");
    return new Direct(address.slice(0, colon).replace(/^\[|\]$/g, ""), Number(address.slice(colon + 1)));
  },
  server: (host, port) => new Direct(resolve[`${host}:${port}`] ?? host, port),
});
