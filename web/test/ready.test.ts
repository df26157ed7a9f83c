// The work that the extension does ahead: handshakes while a login ends, and the proof while the review is read.

import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { verify } from "blindnotary";
import type { Page } from "puppeteer-core";

import { BRANDS, Browser, close, control, press, see, textsOf } from "./browser.js";
import { begin, FLOW, LOAN, Market, REVIEW, useBrowser } from "./market.js";
import { type Demo, startDemo, stopAll, until } from "./stage.js";
import { holdWrites, store, stored } from "./storage.js";

/** More than a notary's heartbeats, and less than its release. */
const RELEASE_BYTES = 10_000;

let demo: Demo;
let market: Market;
let extension: string;
let template: string;

before(async () => {
  demo = await startDemo();
  market = await Market.start(demo);
  extension = market.makeExtension("own");
  const [login, headers] = [`https://${market.site}/`, { Cookie: "id={{id}}" }];
  template = market.sign({ login, requests: [{ url: `${login}me`, headers, fields: { name: { select: "/name" } } }] });
});

after(stopAll);

/** A bank that lets nobody in until the result is called. `notarized` may answer a session's request. */
function serveBank(notarized?: (response: ServerResponse) => void): () => void {
  let isRight = false;
  market.answer = ({ url, headers }, response) => {
    if (url === "/login" && isRight)
      response.setHeader(
        "Set-Cookie",
        ["id", "other"].map((name) => `${name}=${crypto.randomUUID()}`),
      );
    if (url !== "/me") response.setHeader("Content-Type", "text/html").end("Welcome");
    else if (notarized && headers.connection === "close") notarized(response);
    else answerWith(response, "Ann");
  };
  return () => void (isRight = true);
}

function answerWith(response: ServerResponse, name: string): void {
  response.setHeader("Content-Type", "application/json").end(JSON.stringify({ name }));
}

async function post(bank: Page, path: string): Promise<void> {
  await see(bank, "Welcome");
  await bank.evaluate(`fetch("${path}", { method: "POST" }).then(() => {})`);
}

/** Keeps the next handshake from ending. A notary that fell silent could be given up before the bank's hello came. */
function holdHandshake(): void {
  market.relay.onRequest = () => market.notaries.forEach((gate) => (gate.mode = "deaf"));
}

function setUps(): number {
  return market.notaries.reduce((sum, gate) => sum + gate.setUps, 0);
}

/** Gives a function that waits until this many early handshakes have begun, and the last has ended if `hasEnded`. */
async function watchHandshakes(flow: Page) {
  await flow.evaluate(`window.counts = []; {
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (ledger, key) {
      const count = () => counts.push(Math.max(0, ...Object.values(ledger).map(({ lost }) => lost)));
      if (key === "unclaimed-sessions") this.transaction.addEventListener("complete", count);
      return put.call(this, ledger, key);
    };
  }`);
  const history = async () => ((await flow.evaluate("counts")) as number[]).join("").replace(/(.)\1+/g, "$1");
  return { history, reaches: (text: string) => until(`the counts ${text}`, async () => (await history()) === text) };
}

for (const brand of BRANDS) {
  describe(brand, () => {
    let browser: Browser;
    useBrowser(
      async () => (browser = await Browser.launch(brand, demo, join(extension, brand))),
      () => market,
    );

    /** Resolves once a session is being prepared. */
    async function apply(changes = {}) {
      market.reset();
      const asking = await begin(browser, market.origin, await market.ask(template, changes));
      const counts = await watchHandshakes(asking.flow);
      await until("a set-up", setUps);
      return { ...asking, counts };
    }

    test("the handshake is done when a login is submitted, and its connection carries the request", async () => {
      const admit = serveBank();
      const { flow, bank, counts } = await apply(market.atOneNotary);
      await post(bank, "/login");
      await counts.reaches("10");
      const { requests } = market.relay;
      admit();
      await post(bank, "/login");
      await see(flow, REVIEW);
      assert.deepEqual([market.relay.requests, setUps()], [requests, 1]);
    });

    test("a page that submits without end wastes three sessions", async () => {
      const admit = serveBank();
      const { flow, bank, counts } = await apply(market.atOneNotary);
      await see(bank, "Welcome");
      await bank.evaluate(`void setInterval(() => fetch("/login", { method: "POST" }), 100)`);
      for (const history of ["10", "1010", "101010"]) {
        await counts.reaches(history);
        market.relay.cut();
      }
      await until("a fourth set-up", () => setUps() === 4);
      const { length } = market.visits;
      await until("more submissions", () => market.visits.length > length + 40);
      admit();
      await see(flow, REVIEW);
      assert.deepEqual([await counts.history(), setUps()], ["101010", 4]);
    });

    /** The requests that a login then gets to a bank which fails them all. */
    async function lossesAfterNewAsk(isOpen: boolean, changes: object): Promise<number> {
      let lost = 0;
      const admit = serveBank((response) => {
        lost++;
        // With no byte, since a pause after one could end the session at no cost.
        response.socket?.end();
      });
      const first = await apply();
      if (isOpen) holdHandshake();
      await post(first.bank, "/login");
      await first.counts.reaches(isOpen ? "1" : "10");
      await close(first.bank);
      assert.equal(await first.counts.history(), isOpen ? "1" : "10");
      const key = new RegExp(await first.flow.evaluate(() => location.hash));
      const asking = await market.ask(template);
      await first.page.evaluate(`void requestProof(${JSON.stringify(asking)})`);
      await until("the tab to end", async () => (await browser.tabs(key)).length === 0);
      // The new ask's tab opens only now, and would outlive the reset.
      await control(await browser.tab(FLOW), "Agree and log in");
      await browser.reset();

      const { flow, bank, counts } = await apply(changes);
      admit();
      await post(bank, "/login");
      while (!(await see(flow, /isn't answering|Please log in afresh/)).includes("afresh")) {
        await flow.$eval("h1", (heading) => heading.remove());
        await press(flow, "Try again");
      }
      assert.doesNotMatch(await counts.history(), /1$/);
      await browser.reset();
      return lost;
    }

    for (const [fate, left, notaries] of [
      ["is still open", 2, 1],
      ["is still open", 2, 2],
      ["has passed", 3, 1],
    ] as const) {
      test(`a new ask ends the tab while an early handshake ${fate}, and the login may lose ${left} at ${notaries === 1 ? "one notary" : "two notaries"}`, async () => {
        // On a busy machine a notary may fall silent in a handshake, which uses up a session that the bank never sees.
        // So no login may pass the limit, and one of three must reach it.
        for (let logins = 1; ; logins++) {
          const lost = await lossesAfterNewAsk(left === 2, notaries === 1 ? market.atOneNotary : {});
          assert.ok(lost <= left, `${lost}`);
          if (lost === left || notaries === 2) return;
          assert.ok(logins < 3, `${lost}`);
        }
      });
    }

    for (const [use, isLeft] of [
      ["'s tab is left open", false],
      [" is never used again", true],
    ] as const) {
      test(`counts are deleted when their day is over, though the extension${use}`, async () => {
        serveBank();
        const { flow, bank } = await apply();
        if (isLeft) {
          // Without its ask, the tab can still read the storage, but no longer holds the access.
          await flow.evaluate("void setTimeout(() => location.reload())");
          await until("the tab to start again", () =>
            flow.evaluate("!window.counts && !!document.querySelector('h1')"),
          );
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

    test("no handshake goes on until its count is stored", async () => {
      const admit = serveBank();
      const { flow, bank, counts } = await apply();
      const release = await holdWrites(flow);
      await post(bank, "/login");
      await until("the server's hello", () => market.relay.requests > 0);
      // A handshake that isn't held up has had all its garbled circuits by then.
      await sleep(3000);
      const downloaded = market.notaries.map((gate) => gate.downloaded);
      await release();
      await counts.reaches("10");
      assert.ok(market.notaries.some((gate, at) => gate.downloaded - downloaded[at]! > RELEASE_BYTES));
      admit();
      await post(bank, "/login");
      await see(flow, REVIEW);
    });

    test("a count that is slow to store isn't taken for a silent relay", async () => {
      const admit = serveBank();
      const { flow, bank } = await apply(market.atOneNotary);
      // Storing a count includes setting its alarm. The first takes longer than a relay may be silent.
      await flow.evaluate(`{
        const { create } = chrome.alarms;
        chrome.alarms.create = () => new Promise((resolve) => ((chrome.alarms.create = create), setTimeout(resolve, 3000)));
      }`);
      admit();
      await see(bank, "Welcome");
      // A GET starts no early handshake, so the count comes before the first bytes for the bank.
      await bank.evaluate(`fetch("/login").then(() => {})`);
      assert.match(await see(flow, /Share this with|Try again/), /Share this with/);
    });

    test("an early handshake's loss isn't paid off by another cookie, nor by a content script", async () => {
      const admit = serveBank();
      const first = await apply();
      holdHandshake();
      await post(first.bank, "/login");
      await first.counts.reaches("1");
      await first.flow.evaluate(() => chrome.storage.local.clear());
      await browser.reset();
      admit();
      const other = market.sign({ ...(JSON.parse(template.replace("id=", "other=")) as object), signature: undefined });
      for (const [text, left] of [
        [other, 1],
        [template, 0],
      ] as const) {
        market.reset();
        const { flow, bank } = await begin(browser, market.origin, await market.ask(text));
        await post(bank, "/login");
        await until("the proof", () => flow.evaluate("performance.getEntriesByName('proved').length"));
        assert.equal(Object.keys((await stored(flow, "unclaimed-sessions")) as object).length, left);
        await browser.reset();
      }
    });

    test("a press on the preview counts once the proof is there, and leaving works at once", async () => {
      for (const button of ["Share", "Don't share"]) {
        const admit = serveBank();
        const { flow, bank, answer } = await apply(market.atOneNotary);
        // The review stays a preview until the worker has compared it with the proof. A held notary would be left.
        await flow.evaluate(`window.hold = Promise.withResolvers(); {
          const { postMessage } = Worker.prototype;
          Worker.prototype.postMessage = function (message, ...rest) {
            const post = () => postMessage.call(this, message, ...rest);
            message.path?.includes("disclosesSame") ? hold.promise.then(post) : post();
          };
        }`);
        admit();
        await post(bank, "/login");
        await see(flow, REVIEW);
        await press(flow, button);
        if (button === "Share") {
          await see(flow, "One moment");
          assert.equal(await flow.evaluate("performance.getEntriesByName('proved').length"), 0);
          await flow.evaluate("void setTimeout(hold.resolve)").catch(() => {});
        }
        assert.equal((await answer()).status, button === "Share" ? "shared" : "not_shared");
        await browser.reset();
      }
    });

    test("the review comes before the proof, and Share gives only what it showed", async () => {
      // The first session's keys are released, but it is never attested.
      const requests: ServerResponse[] = [];
      const admit = serveBank((response) => {
        if (requests.push(response) > 1) return;
        for (const gate of market.notaries.filter(({ setUps }) => setUps > 0)) gate.allowance = RELEASE_BYTES;
        answerWith(response, "Ann");
      });
      const { page, flow, bank, answer } = await apply();
      admit();
      await post(bank, "/login");
      await see(flow, REVIEW);
      assert.deepEqual(await textsOf(flow, ".values dd"), ["Ann"]);
      await press(flow, "Share");
      for (const gate of market.notaries.filter(({ mode }) => mode === "hung")) gate.reset();
      answerWith(await until("the second session's request", () => requests[1]), "Anna");
      await see(flow, /had to be repeated[^]*Anna/);
      assert.equal(await page.evaluate("window.answer"), undefined);
      await press(flow, "Share");
      const lender = { trust: demo.read("trust.json"), template, bind: LOAN, cacert: demo.read("ca.pem") };
      assert.deepEqual((await verify((await answer()).proof!, { ...lender, inspect: true })).fields, { name: "Anna" });
    });
  });
}
