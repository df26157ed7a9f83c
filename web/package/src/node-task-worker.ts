// The script of the workers in workers.ts, in Node.

import { parentPort } from "node:worker_threads";

import { serving } from "./tasks.js";

const port = parentPort!;
const serve = serving(
  (message) => port.postMessage(message),
  () => port.close(),
);
port.on("message", serve);
