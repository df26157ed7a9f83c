// The script of the worker in helper.ts. It posts each piece of its work, and then null.

import { initSync, warm_up, work_ahead } from "../wasm/blindnotary.js";
import type { Order } from "./helper.js";

onmessage = ({ data: { module, seeds } }: MessageEvent<Order>) => {
  const { memory } = initSync({ module });
  try {
    work_ahead(seeds, (piece: Uint8Array<ArrayBuffer>) => postMessage(piece, { transfer: [piece.buffer] }));
    // A module with threads has been warmed by one of them, and other browsers compile all code anyway.
    if (memory.buffer instanceof ArrayBuffer && navigator.userAgent.includes("Chrome/")) warm_up();
  } finally {
    seeds.fill(0);
    new Uint8Array(memory.buffer).fill(0);
  }
  postMessage(null);
};
onmessageerror = () => postMessage(null);
