// The script of the workers in workers.ts, in a browser.

import { serving, type ToWorker } from "./tasks.js";

const serve = serving(postMessage, close);
onmessage = ({ data }: MessageEvent<ToWorker>) => serve(data);
onmessageerror = () => {
  throw new Error("a message couldn't be read");
};
