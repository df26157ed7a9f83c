// Runs the flow. Its messages are the module in gzip and Base64, then the flow's start, and then events.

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

async function load(base64: string): Promise<void> {
  const { body } = await fetch(`data:application/gzip;base64,${base64}`);
  await init(await new Response(body!.pipeThrough(new DecompressionStream("gzip"))).arrayBuffer());
}

async function take(message: unknown): Promise<unknown> {
  if (!loaded) return (loaded = load(message as string));
  if (!flow) return (flow = loaded.then(() => startFlow(message as FlowStart, (action) => postMessage(action))));
  return (await flow).send(message as FlowEvent);
}

onmessage = ({ data }) => void take(data).catch(reportError);
