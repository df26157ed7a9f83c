// Templates with a total, with the lender's values, and for a bank that hands out its own tokens.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { BRANDS, Browser, look, press, see, textsOf } from "./browser.js";
import { begin, FLOW, Market, request, REVIEW, useBrowser } from "./market.js";
import { type Demo, startDemo, stopAll } from "./stage.js";

let demo: Demo;
let market: Market;
let extension: string;

before(async () => {
  demo = await startDemo();
  market = await Market.start(demo);
  extension = market.makeExtension("own", {});
});

after(stopAll);

/** A template that was signed once, and whose bound on a total is then set to `least`. */
function totalOfAtLeast(least: string): string {
  const text = market.totalTemplate();
  const inputs = { least: { type: "integer", range: [1000, 20000], label: "Least savings" } };
  const signed = market.sign({ ...(JSON.parse(text) as object), inputs });
  return JSON.stringify({ ...(JSON.parse(signed) as object), values: { least } });
}

/** Its page gets a token with the name, and needs that and its cookie for a balance that names nobody. */
function serveSinglePageBank(): void {
  const [login, token] = [crypto.randomUUID(), crypto.randomUUID()];
  const script = `fetch("/boot").then((it) => it.json())
    .then(({ token }) => fetch("/balance", { headers: { Authorization: "Bearer " + token } }))`;
  market.answer = ({ url, headers }, response) => {
    if (url === "/") {
      response.setHeader("Set-Cookie", `login=${login}; Secure; SameSite=None`);
      response.setHeader("Content-Type", "text/html").end(`<p>Welcome<script>${script}</script>`);
      return;
    }
    const isKnown = headers.cookie === `login=${login}` && (url === "/boot" || headers.authorization?.endsWith(token));
    response.statusCode = isKnown ? 200 : 401;
    response.setHeader("Content-Type", "application/json");
    response.end(JSON.stringify(url === "/boot" ? { name: "Ann", token } : { balance: 9000 }));
  };
}

test("no ask is signed with a value beyond the signed range", async () => {
  await assert.rejects(market.ask(totalOfAtLeast("20001")), /from 1000 to 20000/);
});

for (const brand of BRANDS) {
  describe(brand, () => {
    let browser: Browser;
    useBrowser(
      async () => (browser = await Browser.launch(brand, demo, join(extension, brand))),
      () => market,
    );

    test("consent shows the lender's value, and two accounts meet it only together", async () => {
      await request(browser, market.origin, await market.ask(totalOfAtLeast("9010")));
      const consent = await browser.tab(FLOW);
      assert.match(await see(consent, "9010, set by Ledgerlight"), /Only that the total is at least 9,010/);
      await look(consent, `${brand}-inputs`);
      await browser.reset();
      const { flow } = await begin(browser, market.origin, await market.ask(totalOfAtLeast("9010")), "eve");
      await see(flow, REVIEW);
      assert.deepEqual(await textsOf(flow, ".values dd"), ["Eve Evans", "At least 9,010 (the total of 2)"]);
    });

    test("a value beyond the signed range is refused, whoever signs the ask", async () => {
      const template = totalOfAtLeast("20001");
      await request(browser, market.origin, market.forge(await market.ask(totalOfAtLeast("9010")), { template }));
      const flow = await browser.tab(FLOW);
      await press(flow, "Details");
      await see(flow, /from 1000 to 20000/);
    });

    test("a token that the bank hands out with the name is tied to it", async () => {
      serveSinglePageBank();
      const site = `https://${market.site}`;
      const headers = { Cookie: "login={{login}}" };
      const template = market.sign({
        login: `${site}/`,
        link: "login",
        link_by_login: true,
        requests: [
          {
            url: `${site}/boot`,
            headers,
            fields: { name: { select: "/name" }, given: { select: "/token", equals: "{{token}}" } },
          },
          {
            url: `${site}/balance`,
            headers: { ...headers, Authorization: "Bearer {{token}}" },
            fields: { balance: { select: "/balance", at_least: "5000" } },
          },
        ],
      });
      await request(browser, market.origin, await market.ask(template));
      const flow = await browser.tab(FLOW);
      await press(flow, "Agree and log in");
      await see(flow, REVIEW);
      assert.deepEqual(await textsOf(flow, ".values dd"), ["Ann", "At least 5,000"]);
    });
  });
}
