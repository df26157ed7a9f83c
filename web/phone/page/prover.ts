// The prover's page. The flow runs in a worker, since Android's WebViews all share one main thread.

import type { FlowAction } from "blindnotary/host";

import type { FromProver } from "../src/messages";
import { hear, post } from "./bridge";

declare const WORKER_SOURCE: string;

/** Takes the gzipped module out of the page, so that its megabytes of text can be freed. */
function takeModule(): Uint8Array<ArrayBuffer> {
  const holder = document.getElementById("module")!;
  const text = atob(holder.textContent);
  holder.remove();
  const bytes = new Uint8Array(text.length);
  for (let at = 0; at < text.length; at++) bytes[at] = text.charCodeAt(at);
  return bytes;
}

const worker = new Worker(URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" })));
worker.onmessage = ({ data }: MessageEvent<FlowAction>) =>
  post<FromProver>({ action: data, secret: crypto.getRandomValues(new Uint32Array(4)).join("-") });
worker.onerror = ({ message }) => post<FromProver>({ broken: String(message) });
const module = takeModule();
worker.postMessage(module, [module.buffer]);
hear((message) => worker.postMessage(message));
post<FromProver>({ ready: true });
