// Runs the flow off the tab's thread. The sessions' keys never leave this worker and its helpers.

import { type Flow, type FlowAction, type FlowEvent, type FlowStart, init, startFlow } from "blindnotary";

import { lead } from "./threads.js";

const loaded = init(new URL("blindnotary.wasm", location.href));
let flow: Promise<Flow> | undefined;
let shown: number | undefined;

/** The tab draws a screen's blocks only once, and they may hold megabytes of documents. */
function pass(action: FlowAction): void {
  if (action.type === "show") {
    if (action.screen.id === shown) action.screen.blocks = [];
    shown = action.screen.id;
  }
  postMessage(action);
}

/** The first message is the flow's start, and each later one an event. */
async function hear(message: FlowStart | FlowEvent): Promise<void> {
  if (flow) return (await flow).send(message as FlowEvent);
  flow = loaded.then(() => startFlow(message as FlowStart, pass));
  await flow;
}

onmessage = ({ data, ports }: MessageEvent<FlowStart | FlowEvent>) => {
  hear(data).catch(reportError);
  if (ports.length > 0) loaded.then(() => lead(ports)).catch(reportError);
};
