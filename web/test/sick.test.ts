// A browser gets its proof though the notary or the relay that it chose fails. failover.ts times such cases.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { Browser } from "./browser.js";
import { sickFleet } from "./sick.js";
import { startDemo, stopAll } from "./stage.js";

let browser: Browser;
let proveThrough: Awaited<ReturnType<typeof sickFleet>>;

before(async () => {
  const demo = await startDemo();
  proveThrough = await sickFleet(demo, "20/100/40");
  browser = await Browser.launch("chromium", demo);
});

after(async () => {
  // A fleet that outlived a failed start would keep this process from ending.
  try {
    await browser.driver.close();
  } finally {
    await stopAll();
  }
});

for (const [node, at] of [
  ["notary", "preparing"],
  ["relay", "handshake"],
] as const) {
  for (const mode of ["down", "hung", "slow"] as const) {
    test(`a proof outlives a ${node} that is ${mode} from the step “${at}” on`, async () => {
      const { fields, hasStruck } = await proveThrough(browser, { node, mode, at });
      assert.ok(hasStruck);
      assert.match(String(fields["/accounts/0/balance"]), /^\d+\.\d\d$/);
    });
  }
}
