// Times the reference case from cold in a new Chromium, for each fault of one notary or relay at each step.

import { loadavg } from "node:os";
import { parseArgs } from "node:util";

import { Browser } from "./browser.js";
import { withBank } from "./other-bank.js";
import { type Fault, sickFleet } from "./sick.js";
import { startDemo, stopAll } from "./stage.js";

const { values: flags } = parseArgs({
  options: {
    link: { type: "string", default: "20/100/40" },
    /** Uses a bank that speaks only this, as `harbor --only` takes it. */
    tls: { type: "string" },
    /** Runs only the cases whose lines match this. */
    only: { type: "string", default: "" },
  },
});

const STEPS = {
  notary: ["preparing", "handshake", "waiting", "attesting", "proving"],
  relay: ["connecting", "handshake", "waiting"],
} as const;
const faults = (["notary", "relay"] as const).flatMap((node) =>
  (["down", "hung", "slow"] as const).flatMap((mode) => STEPS[node].map((at): Fault => ({ node, mode, at }))),
);

const demo = await startDemo();

try {
  const proveThrough = await sickFleet(await withBank(demo, flags.tls), flags.link);
  for (const fault of [undefined, ...faults]) {
    const name = fault ? `${fault.node} ${fault.mode} at ${fault.at}` : "no fault";
    if (!new RegExp(flags.only).test(name)) continue;
    const browser = await Browser.launch("chromium", demo);
    const outcome = await proveThrough(browser, fault)
      .then(({ seconds, steps }) => `${seconds.toFixed(2)} s (${steps.join(", ")})`, String)
      .finally(() => browser.driver.close());
    console.log(`${name.padEnd(28)} ${outcome}; load average ${loadavg()[0]!.toFixed(0)}`);
  }
} finally {
  await stopAll();
}
