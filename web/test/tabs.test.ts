// Borrowers open, leave and reuse tabs while the extension is at work.

import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Page } from "puppeteer-core";

import { BRANDS, Browser, close, logIn, press, reloads, see } from "./browser.js";
import { BANK, begin, decide, FLOW, Market, request, REVIEW, servePage, useBrowser } from "./market.js";
import { type Demo, startDemo, stopAll, until } from "./stage.js";

let demo: Demo;
let market: Market;
let extension: string;
/** A site of the borrower's own, such as web mail. */
let mail: string;

before(async () => {
  demo = await startDemo();
  market = await Market.start(demo);
  extension = market.makeExtension("own");
  mail = `${await servePage()}/mail`;
});

after(stopAll);

/** Goes there as a link would. The drivers can miss the end of such a navigation, so this doesn't wait for it. */
async function follow(page: Page, address: string): Promise<void> {
  await page.evaluate((address) => void setTimeout(() => location.assign(address)), address);
}

for (const brand of BRANDS) {
  describe(brand, () => {
    let browser: Browser;
    useBrowser(
      async () => (browser = await Browser.launch(brand, demo, join(extension, brand))),
      () => market,
    );

    test("a link on the marketplace's page ends the ask on both sides, also after Back", async () => {
      const { page, answer } = await request(browser, market.origin, await market.ask(demo.read("harbor-app.json")));
      const flow = await browser.tab(FLOW);
      await see(flow, "would like to confirm");
      await follow(page, `${market.origin}/terms`);
      await see(flow, "Ledgerlight's page was closed");
      await browser.tab(/terms$/);
      await page.evaluate(() => void setTimeout(() => history.back()));
      await until("the first page", () => page.evaluate(() => location.pathname === "/"));
      // A browser may keep the page, or load it anew.
      const wasKept = await until("its script", () => page.evaluate("window.heard && JSON.stringify(heard)"));
      if (wasKept !== "[]") assert.deepEqual(await answer(), { status: "not_shared" });
    });

    test("a tab closes though its navigation commits meanwhile", async () => {
      for (let lateMs = 0; lateMs < 10; lateMs++) {
        const asked = new Promise<ServerResponse>((resolve) => {
          market.answer = ({ url }, response) => (url === "/" ? resolve(response) : void response.end());
        });
        const page = await browser.open("about:blank");
        await follow(page, `https://${market.site}/`);
        (await asked).end();
        await sleep(lateMs);
        await close(page);
      }
    });

    test("a tab that the borrower opens beside the bank's isn't taken for it", async () => {
      const { flow, bank } = await begin(browser, market.origin, await market.ask(demo.read("harbor-app.json")));
      await see(bank, "This bank is for testing");
      // Chromium names the bank's tab as the opener of a duplicate, as it does after Ctrl+T.
      await flow.evaluate(async (url) => {
        const [opener] = await chrome.tabs.query({ url: "*://*.harbor.test/*" });
        await chrome.tabs.update((await chrome.tabs.duplicate(opener!.id!))!.id, { url });
      }, mail);
      await browser.tab(/mail$/);
      await close(bank);
      await press(flow, "Open my bank again");
      await logIn(await browser.tab(BANK), "ann");
      await see(flow, REVIEW);
      assert.equal((await browser.tabs(/mail$/)).length, 1);
    });

    async function tryAgain(): Promise<Page> {
      const [earlier] = await browser.tabs(FLOW);
      await close(earlier!);
      await request(browser, market.origin, await market.ask(demo.read("harbor-app.json")));
      const flow = await browser.tab(FLOW);
      await press(flow, "Agree and log in");
      return flow;
    }

    test("another try uses the bank's tab of the last", async () => {
      const { bank } = await begin(browser, market.origin, await market.ask(demo.read("harbor-app.json")));
      await see(bank, "This bank is for testing");
      let flow!: Page;
      await reloads(bank, async () => void (flow = await tryAgain()));
      await logIn(bank, "ann");
      await see(flow, REVIEW);
      assert.equal((await browser.tabs(BANK)).length, 1);
    });

    test("a login counts in an earlier try's tab that was at another site meanwhile", async () => {
      const { bank } = await begin(browser, market.origin, await market.ask(demo.read("harbor-app.json")));
      await see(bank, "This bank is for testing");
      const login = await bank.evaluate(() => location.href);
      await follow(bank, mail);
      await browser.tab(/mail$/);
      const flow = await tryAgain();
      await browser.tab(BANK);
      await follow(bank, login);
      await logIn(bank, "ann");
      await see(flow, REVIEW);
    });

    test("“Go to my bank” shows the bank, though its tab has gone blank", async () => {
      const { flow, bank } = await begin(browser, market.origin, await market.ask(demo.read("harbor-app.json")));
      await see(bank, "This bank is for testing");
      await reloads(bank, () => follow(bank, "about:blank"));
      await press(flow, "Go to my bank");
      await logIn(bank, "ann");
      await see(flow, REVIEW);
    });

    test("the tab of a check that is over doesn't claim that nothing was shared", async () => {
      const { flow, answer } = await begin(
        browser,
        market.origin,
        await market.ask(demo.read("harbor-app.json")),
        "ann",
      );
      // As when the borrower restores the tab after it has closed.
      await flow.evaluate(() => chrome.tabs.create({ url: "flow.html?restored" }));
      const restored = await browser.tab(/restored/);
      await decide(flow, "Share");
      assert.equal((await answer()).status, "shared");
      assert.doesNotMatch(await see(restored, "This tab was reloaded"), /Nothing was shared/);
    });

    test("the bank's tab isn't overwritten once it has gone to another site", async () => {
      const { flow, bank } = await begin(browser, market.origin, await market.ask(demo.read("harbor-app.json")));
      await follow(bank, mail);
      await browser.tab(/mail$/);
      await press(flow, "I've logged in");
      await see(flow, "Your accounts haven't appeared yet");
      await press(flow, "Go to my bank");
      await logIn(await browser.tab(BANK), "ann");
      await see(flow, REVIEW);
      assert.equal((await browser.tabs(/mail$/)).length, 1);
    });
  });
}
