// The prover's page. The flow runs in a worker, since Android's WebViews all share one main thread.

import type { FlowAction } from "blindnotary/host";

import type { FromProver } from "../src/messages";
import { hear, post } from "./bridge";

declare const WORKER_SOURCE: string;

/** Takes a piece of the gzipped module out of the page, so that its text can be freed. */
function takePiece(holder: Element): Uint8Array<ArrayBuffer> {
  holder.remove();
  const text = holder.textContent;
  if (Uint8Array.fromBase64) return Uint8Array.fromBase64(text);
  const characters = atob(text);
  return new Uint8Array(characters.length).map((_, at) => characters.charCodeAt(at));
}

const worker = new Worker(URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" })));
worker.onmessage = ({ data }: MessageEvent<FlowAction>) =>
  post<FromProver>({ action: data, secret: crypto.getRandomValues(new Uint32Array(4)).join("-") });
worker.onerror = ({ message }) => post<FromProver>({ broken: String(message) });
const pieces = Array.from(document.querySelectorAll(".module"), takePiece);
worker.postMessage(pieces, { transfer: pieces.map(({ buffer }) => buffer) });
hear((message) => worker.postMessage(message));
post<FromProver>({ ready: true });
