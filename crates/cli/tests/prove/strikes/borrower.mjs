// Proves one POST with the npm package, through relays. Ctrl-C and the deadline abort the call.

import { readFileSync, writeFileSync } from "node:fs";

import { finishCapture, prove } from "../../../../../web/package/dist/node.js";

const { url, cookie, config, notaries, relays, seconds } = JSON.parse(process.argv[2]);
const stop = new AbortController();
process.on("SIGINT", () => stop.abort());
if (seconds) setTimeout(() => stop.abort(), seconds * 1000).unref();

const fleet = { config, notaries, relay: relays.map((it) => `ws://${it}`), cacert: readFileSync("ca.pem", "utf8") };
const shown = { reveal: ["body"], revealRequestBody: true, willReview: true };
try {
  await prove({ url, headers: { Cookie: cookie }, body: "a=1" }, { ...fleet, ...shown, signal: stop.signal });
  console.log("{}");
} catch ({ advice = "retry", capture }) {
  const finish = () => finishCapture(capture, { ...fleet, notaries: notaries.slice(1) });
  if (capture) writeFileSync("npm.capture", await finish().catch(() => capture));
  console.log(JSON.stringify({ error: { advice }, capture: capture && "npm.capture" }));
}
