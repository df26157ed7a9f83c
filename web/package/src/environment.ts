import type { Transport } from "./socket.js";
import type { FromWorker, ToWorker } from "./tasks.js";

/** A thread that runs the listener in tasks.ts. */
export interface TaskWorker {
  post(message: ToWorker, transfer?: ArrayBuffer[]): void;
  keepProgramAlive(keeps: boolean): void;
  terminate(): void;
}

/** What differs between a browser and Node. These are a browser's; node.ts replaces them. */
export const environment: {
  load: (url: URL) => Promise<Response | Uint8Array<ArrayBuffer>>;
  webSocket: (url: string) => WebSocket;
  /** Frees a buffer now. A browser's collector would let a whole session's download pile up first. */
  free: (bytes: Uint8Array) => void;
  direct?: (resolve: Record<string, string>, overWebSocket: Transport) => Transport;
  /** Keeps counts of lost sessions beyond the program's end. Neither call throws. */
  counts?: { read(name: string): number; write(name: string, lost: number): void };
  /** `fail` is called if the worker can't start or go on. */
  taskWorker?: { cores: number; start: (hear: (message: FromWorker) => void, fail: () => void) => TaskWorker };
} = {
  load: (url) => fetch(url),
  webSocket: (url) => new WebSocket(url),
  free: ({ buffer }) => void (buffer as Partial<ArrayBuffer>).transfer?.(0),
};
