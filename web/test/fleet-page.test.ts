// The fleet's page, as `status --serve` offers it.

import assert from "node:assert/strict";
import { createServer } from "node:http";
import { after, before, test } from "node:test";

import { BRANDS, Browser, look, see, textOf } from "./browser.js";
import { type Demo, listen, start, startDemo, stopAll, until } from "./stage.js";

let demo: Demo;

before(async () => (demo = await startDemo()));
after(stopAll);

for (const brand of BRANDS) {
  test(`${brand}: the page fits, withdraws its figures while its server is away, and comes back`, async (t) => {
    const { url } = await start("blindnotary", "status", "--serve", "--dir", demo.dir, "--json").next<{
      url: string;
    }>();
    const real = await fetch(url);
    const pages = [await real.text()];
    const headers = {
      "Content-Type": "text/html",
      "Content-Security-Policy": real.headers.get("Content-Security-Policy")!,
    };
    let visits = 0;
    let die = (): void => {};
    const dead = new Promise<void>((resolve) => (die = resolve));
    const once = createServer((request, response) => {
      if (request.url !== "/") return void response.writeHead(404).end();
      const page = visits++ === 0 ? pages.pop() : pages[0];
      if (page) response.writeHead(200, headers).end(page);
      else void dead.then(() => response.destroy());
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

    await page.setViewport({ width: 375, height: 553 });
    await until("the page to scroll", () => page.evaluate("scrollTo(0, 10_000), scrollY > 200"));
    assert.ok(await page.$eval(".stale", (warning) => warning.getBoundingClientRect().top >= 0));
    assert.doesNotMatch(await textAfter(0), /out of date/);
    die();
    await see(page, "This page is out of date");
    pages.push((await (await fetch(url)).text()).replace("Counts are since", "Later counts are since"));
    await see(page, "Later counts are since");
  });
}
