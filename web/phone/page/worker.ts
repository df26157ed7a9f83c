// Runs the flow. Its messages are the module in gzip, then the flow's start, and then events.

import { type Flow, type FlowEvent, type FlowStart, init, startFlow } from "blindnotary";

declare const HELPER_SOURCE: string;

// The library looks for its helper's script beside itself, and here there are no files.
const helper = URL.createObjectURL(new Blob([HELPER_SOURCE], { type: "text/javascript" }));
globalThis.Worker = class extends Worker {
  constructor() {
    super(helper);
  }
};

let loaded: Promise<void> | undefined;
let flow: Promise<Flow> | undefined;

/** Compiles the module as it is unpacked, so that only the engine holds all of it. */
function load(gzipped: BodyInit): Promise<void> {
  const stream = new Response(gzipped).body!.pipeThrough(new DecompressionStream("gzip"));
  return init(new Response(stream, { headers: { "Content-Type": "application/wasm" } }));
}

async function take(message: unknown): Promise<unknown> {
  if (!loaded) return (loaded = load(message as BodyInit));
  if (!flow) return (flow = loaded.then(() => startFlow(message as FlowStart, (action) => postMessage(action))));
  return (await flow).send(message as FlowEvent);
}

onmessage = ({ data }) => void take(data).catch(reportError);
