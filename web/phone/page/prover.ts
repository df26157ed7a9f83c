// The prover's page. The flow runs in a worker, since Android's WebViews all share one main thread.

import type { FlowAction } from "blindnotary/host";

import type { FromProver } from "../src/messages";
import { hear, post } from "./bridge";

declare const WORKER_SOURCE: string;

const worker = new Worker(URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" })));
worker.onmessage = ({ data }: MessageEvent<FlowAction>) =>
  post<FromProver>({ action: data, secret: crypto.getRandomValues(new Uint32Array(4)).join("-") });
worker.onerror = ({ message }) => post<FromProver>({ broken: String(message) });
worker.postMessage(document.getElementById("module")!.textContent);
hear((message) => worker.postMessage(message));
post<FromProver>({ ready: true });
