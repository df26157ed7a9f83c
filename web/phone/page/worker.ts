// Runs the flow. Its messages are the pieces of the gzipped module, then the flow's start, and then events.

import { type Flow, type FlowEvent, type FlowStart, init, startFlow } from "blindnotary";

declare const HELPER_SOURCE: string;
declare const MODULE_LENGTH: number;

// The library looks for its helper's script beside itself, and here there are no files.
const helper = URL.createObjectURL(new Blob([HELPER_SOURCE], { type: "text/javascript" }));
globalThis.Worker = class extends Worker {
  constructor() {
    super(helper);
  }
};

let loaded: Promise<void> | undefined;
let flow: Promise<Flow> | undefined;

/** Each copy of the module is freed at once. Left to the collector, they would take as much as a session does. */
async function load(pieces: Uint8Array<ArrayBuffer>[]): Promise<void> {
  const gzipped = new ReadableStream<BufferSource>({
    pull: (stream) => (pieces.length > 0 ? stream.enqueue(pieces.shift()!) : stream.close()),
  });
  const reader = gzipped.pipeThrough(new DecompressionStream("gzip")).getReader();
  const module = new Uint8Array(MODULE_LENGTH);
  for (let at = 0, chunk; (chunk = (await reader.read()).value); chunk.buffer.transfer?.(0)) {
    module.set(chunk, at);
    at += chunk.length;
  }
  await init(module);
  module.buffer.transfer?.(0);
}

async function take(message: unknown): Promise<unknown> {
  if (!loaded) return (loaded = load(message as Uint8Array<ArrayBuffer>[]));
  if (!flow) return (flow = loaded.then(() => startFlow(message as FlowStart, (action) => postMessage(action))));
  return (await flow).send(message as FlowEvent);
}

onmessage = ({ data }) => void take(data).catch(reportError);
