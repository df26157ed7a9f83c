// Where the extension keeps the flow's counts of lost sessions. What they are is tested in crates/flow.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import type { Ledger } from "../extension/storage.js";
import { BRANDS, Browser, close, look, press, reloads, see } from "./browser.js";
import { begin, Market, NAME_PAGE, REVIEW, useBrowser } from "./market.js";
import { type Demo, startDemo, stopAll, until } from "./stage.js";
import { holdWrites, store, stored } from "./storage.js";

let demo: Demo;
let market: Market;
let extension: string;
let template: string;

before(async () => {
  demo = await startDemo();
  market = await Market.start(demo);
  extension = market.makeExtension("own");
  const [login, headers] = [`https://${market.site}/`, { "X-Auth": "{{pin}}" }];
  template = market.sign({
    login,
    login_posts: [`${login}login`],
    requests: [{ url: `${login}me`, headers, ...NAME_PAGE }],
  });
});

after(stopAll);

/** A bank whose page sends `pin`, if there is one. With `isStalling`, it never answers a session. */
function serveBank(pin?: string, isStalling = false): void {
  market.answer = ({ url, headers }, response) => {
    const script = pin ? `fetch("/me", { headers: { "X-Auth": "${pin}" } })` : "";
    if (url !== "/me") response.setHeader("Content-Type", "text/html").end(`Welcome<script>${script}</script>`);
    else if (!isStalling || headers.connection !== "close")
      response.setHeader("Content-Type", "application/json").end('{"name":"Ann"}');
  };
}

function bitsOf(pin: string): string {
  return createHash("sha256").update(pin).digest("hex")[0]!;
}

for (const brand of BRANDS) {
  describe(brand, () => {
    let browser: Browser;
    useBrowser(
      async () => (browser = await Browser.launch(brand, demo, join(extension, brand))),
      () => market,
    );
    const apply = async () => begin(browser, market.origin, await market.ask(template, market.atOneNotary));

    test("a count outlives its tab and a restart, can't confirm a guess, and is beyond a content script", async () => {
      const pin = "471108";
      const sessions = () =>
        market.visits.filter(({ headers }) => headers.connection === "close" && headers["x-auth"] === pin).length;
      serveBank(pin, true);
      const first = await apply();
      await until("the session's request", sessions);
      const rows = Object.entries((await stored(first.flow, "lost-sessions")) as Ledger);
      assert.match(JSON.stringify(rows), RegExp(`^\\[\\["${bitsOf(pin)} [0-9a-f]{32}",\\{[^{}]*"lost":1[^{}]*}]]$`));
      assert.deepEqual(Object.keys(rows[0]![1]).sort(), ["at", "lost"]);
      await first.flow.evaluate(() => chrome.storage.local.clear());
      await browser.reset();

      const { flow } = await apply();
      await see(flow, "Please log in afresh");
      await look(flow, `${brand}-log-in-afresh`);
      // While the browser runs, another PIN with the same four bits is told apart.
      let twin = 590214;
      while (bitsOf(`${twin}`) !== bitsOf(pin)) twin++;
      serveBank(`${twin}`);
      await press(flow, "Go to my bank");
      await see(flow, REVIEW);

      // As a restart of the browser does.
      await flow.evaluate(() => ((chrome.storage.session.set = async () => {}), chrome.storage.session.clear()));
      await browser.reset();
      serveBank(pin);
      await see((await apply()).flow, "Please log in afresh");
      assert.equal(sessions(), 1);
    });

    test("the flow hears that a count is stored only once that is committed", async () => {
      serveBank();
      const { flow, bank } = await apply();
      await see(bank, "Welcome");
      const release = await holdWrites(flow);
      await flow.evaluate(`window.steps = []; {
        const { transaction } = IDBDatabase.prototype;
        IDBDatabase.prototype.transaction = function (...given) {
          steps.push("begun");
          const begun = transaction.apply(this, given);
          begun.addEventListener("complete", () => steps.push("committed"));
          return begun;
        };
        const { postMessage } = Worker.prototype;
        Worker.prototype.postMessage = function (event) {
          if (event.type === "counts_stored") steps.push("told");
          postMessage.call(this, event);
        };
      }`);
      await bank.evaluate(`fetch("/login", { method: "POST" }).then(() => {})`);
      await until("the write to begin", () => flow.evaluate("steps.length"));
      await release();
      await until("the flow to be told", () => flow.evaluate("steps.includes('told')"));
      assert.deepEqual(await flow.evaluate("[...new Set(steps)]"), ["begun", "committed", "told"]);
    });

    for (const [use, isLeft] of [
      ["'s tab is left open", false],
      [" is never used again", true],
    ] as const) {
      test(`counts are deleted when their day is over, though the extension${use}`, async () => {
        serveBank();
        const { flow, bank } = await apply();
        if (isLeft) {
          // Without its ask, the tab can still read the storage, but no longer holds the access.
          await reloads(flow, () => flow.evaluate(() => void setTimeout(() => location.reload())));
          await see(flow, "This tab was reloaded");
        }
        const [now, day] = [Date.now(), 24 * 3600_000];
        const row = (at: number, lost = 1) => ({ lost, at });
        const fresh = row(now - day / 2);
        const rows = { fresh, old: row(now - day), due: row(now - day + 3000), misdated: row(now + 2 * day) };
        await store(flow, "lost-sessions", rows);
        await store(flow, "unclaimed-sessions", { old: row(now - day), passed: row(now, 0) });
        await close(bank);
        const both = () => Promise.all([stored(flow, "lost-sessions"), stored(flow, "unclaimed-sessions")]);
        await until("the alarm", async () => !JSON.stringify(await both()).includes("due"));
        assert.deepEqual(await both(), [{ fresh }, {}]);
      });
    }
  });
}
