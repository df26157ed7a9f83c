// The fleet's page, as `status --serve` offers it.

import assert from "node:assert/strict";
import { createServer } from "node:http";
import { after, before, test } from "node:test";

import { BRANDS, Browser, look, textOf } from "./browser.js";
import { type Demo, listen, start, startDemo, stopAll } from "./stage.js";

let demo: Demo;

before(async () => (demo = await startDemo()));
after(stopAll);

for (const brand of BRANDS) {
  test(`${brand}: the page fits, and withdraws its figures if no later one replaces it`, async (t) => {
    const { url } = await start("blindnotary", "status", "--serve", "--dir", demo.dir, "--json").next<{
      url: string;
    }>();
    const pages = [await (await fetch(url)).text()];
    // A browser keeps its page at a 204, as it does while a server is silent, but can still be asked what it shows.
    const once = createServer((_, response) => {
      const page = pages.pop();
      response.writeHead(page ? 200 : 204, { "Content-Type": "text/html" }).end(page);
    });
    const browser = await Browser.launch(brand, demo);
    t.after(() => browser.driver.close());
    const page = await browser.open(`http://127.0.0.1:${await listen(once)}/`);
    const textAfter = async (ms: number) => {
      await page.evaluate(`for (const it of document.getAnimations()) { it.pause(); it.currentTime = ${ms}; }`);
      return textOf(page);
    };
    const fresh = await textAfter(9_000);
    assert.match(fresh, /Counts are since/);
    assert.doesNotMatch(fresh, /out of date/);
    await look(page, `${brand}-fleet`, 1200);
    const cutOff = await page.$$eval("main *", (all) => all.filter((it) => it.scrollWidth > it.clientWidth + 1).length);
    assert.equal(cutOff, 0);
    const stale = await textAfter(11_000);
    assert.match(stale, /This page is out of date/);
    assert.doesNotMatch(stale, /Counts are since/);
  });
}
