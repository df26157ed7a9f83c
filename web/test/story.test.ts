// An honest marketplace's own extension, from its making to a shared proof.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, describe, test } from "node:test";

import { fillTemplate, verify } from "blindnotary";
import { unzipSync } from "fflate";
import type { Page } from "puppeteer-core";

import { BRANDS, Browser, close, logIn, look, press, see } from "./browser.js";
import { approve, BANK, begin, decide, FLOW, LOAN, Market, proved, request } from "./market.js";
import { type Demo, startDemo, stopAll, until } from "./stage.js";

let demo: Demo;
let market: Market;
/** An extension that names no bank, and so has to ask for access. */
let asking: string;

before(async () => {
  demo = await startDemo();
  market = await Market.start(demo);
  asking = market.makeExtension("asking", { banks: [] });
});

after(stopAll);

/** `page` is one of the extension's that has no ask, and so doesn't hold the access. */
async function accessEnds(page: Page): Promise<void> {
  await until("the access to end", () =>
    page.evaluate(async () => !(await chrome.permissions.contains({ origins: ["*://*.harbor.test/*"] }))),
  );
}

for (const brand of BRANDS) {
  describe(`${brand}, with an extension that names no bank`, () => {
    let browser: Browser;
    before(async () => (browser = await Browser.launch(brand, demo, join(asking, brand))));
    afterEach(() => browser.reset());
    after(() => browser.driver.close());

    test("the permission is explained first and given up afterwards, and a GraphQL query is proved", async () => {
      const query =
        "query Overview($customer: ID!) { customer(id: $customer) { id name accounts { type currency balance } } }";
      const template = market.sign({
        login: `https://www.harbor.test:${demo.port}/`,
        requests: [
          {
            method: "POST",
            repeatable: true,
            no_uploads: true,
            url: `https://api.harbor.test:${demo.port}/graphql`,
            headers: { Authorization: "Bearer {{token}}", "Content-Type": "application/json" },
            body: JSON.stringify({ query, variables: { customer: "{{customer}}" } }),
            content_type: "application/json",
            json: { data: { customer: { id: "{value}", name: "{holder}", accounts: "{skip}" } } },
          },
        ],
        fields: { holder: { type: "name", show: true } },
      });
      const { answer } = await request(browser, market.origin, await market.ask(template));
      const flow = await browser.tab(FLOW);
      await see(flow, "Your browser will ask you to let this extension read what harbor.test sends you.");
      await look(flow, `${brand}-permission`);
      await flow.evaluate(() => chrome.tabs.create({ url: "flow.html?elsewhere" }));
      const elsewhere = await browser.tab(/elsewhere/);
      await see(elsewhere, "This tab was reloaded");
      if (brand === "chromium") await browser.consent(flow, ["*://*.harbor.test/*"]);
      await press(flow, "Agree and log in");
      await logIn(await browser.tab(BANK), "carla");
      await approve(flow, "query Overview");
      await decide(flow, "Share");
      const { proof } = await answer();
      const options = { trust: demo.read("trust.json"), cacert: demo.read("ca.pem"), template, bind: LOAN };
      const { fields } = await verify(proof!, { ...options });
      assert.deepEqual(fields, { holder: "Carla Núñez" });

      // The page has its answer before the tab closes, and the access ends after that.
      await accessEnds(elsewhere);
      await close(elsewhere);
      await request(browser, market.origin, await market.ask(template));
      await see(await browser.tab(FLOW), "Your browser will ask you");
    });

    test("access is given up when the extension's tab goes to another address", async () => {
      const { page } = await request(browser, market.origin, await market.ask(demo.read("harbor-app.json")));
      const flow = await browser.tab(FLOW);
      await see(flow, "Your browser will ask you");
      if (brand === "chromium") await browser.consent(flow, ["*://*.harbor.test/*"]);
      await press(flow, "Agree and log in");
      await browser.tab(BANK);
      await flow.evaluate(() => void setTimeout(() => location.assign("flow.html?elsewhere")));
      await accessEnds(await browser.tab(/elsewhere/));
      await until("the page's answer", () => page.evaluate("!!window.answer"));
    });

    test("a borrower who is logged in already goes straight to the review", async () => {
      const earlier = await browser.open(demo.bank);
      await logIn(earlier, "ann");
      await see(earlier, "Ann Archer");
      await close(earlier);
      const { flow, answer } = await begin(browser, market.origin, await market.ask(demo.read("harbor-classic.json")));
      await proved(flow);
      // The class of her account in euros starts like the one that the template holds, and nothing of it is shown.
      await press(flow, "Details");
      assert.doesNotMatch(await see(flow, "This is what the proof holds."), /checking \[|EUR|SAVINGS/);
      await see(flow, /By sharing, you agree[^]*CHECKING, USD/);
      await look(flow, "review-with-consent");
      await decide(flow, "Don't share");
      assert.deepEqual(await answer(), { status: "not_shared" });
    });

    test("the lender's own value is shown at consent, and a total is proved against it", async () => {
      const draft = JSON.parse(market.totalTemplate()) as object;
      const inputs = { least: { type: "integer", range: [1000, 20000], label: "Least total" } };
      const signed = market.sign({ ...draft, inputs, expires: "2999-01-01" });
      await assert.rejects(fillTemplate(signed, { least: "999" }), { kind: "template" });
      await assert.rejects(fillTemplate(signed.replace("2999", "2001"), { least: "9010" }), /expire/);
      await assert.rejects(market.ask(signed), { kind: "usage" });
      const beyond = { ...(JSON.parse(signed) as object), values: { least: "20001" } };
      await assert.rejects(market.ask(JSON.stringify(beyond)), /from 1000 to 20000/);
      // Eve has $9,000 and $15.
      const template = await fillTemplate(signed, { least: "9010" });
      const { answer } = await request(browser, market.origin, await market.ask(template));
      const flow = await browser.tab(FLOW);
      await see(flow, /Only that it totals at least 9,010[^]*Least total\s+9010, set by Ledgerlight/);
      await look(flow, `${brand}-inputs`);
      await press(flow, "Agree and log in");
      await logIn(await browser.tab(BANK), "eve");
      await see(flow, /Totals at least 9,010\.00\s+\(in 1 to 4 rows/);
      await decide(flow, "Share");
      const { proof } = await answer();
      const lender = { trust: demo.read("trust.json"), bind: LOAN, cacert: demo.read("ca.pem") };
      const verified = await verify(proof!, { ...lender, template });
      assert.deepEqual([verified.valid, verified.at_least], [true, { balance: "9010.00" }]);
      assert.deepEqual(verified.cautions, []);
      const other = await fillTemplate(signed, { least: "9011" });
      await assert.rejects(verify(proof!, { ...lender, template: other }), { kind: "statement", reason: "template" });
    });

    test("of asks that come at once, the last is the one that the borrower sees", async () => {
      const signed = await market.ask(demo.read("harbor-classic.json"));
      const page = await browser.open(market.origin);
      await until("the page's script", () => page.evaluate("'requestProof' in window"));
      const ask = `requestProof(${JSON.stringify(signed)})`;
      await page.evaluate(`window.ended = []; for (const n of [1, 2, 3]) void ${ask}.then(() => ended.push(n))`);
      await until("the earlier asks to end", () => page.evaluate("ended.length === 2"));
      await see(await browser.tab(FLOW), "would like to confirm");
      assert.deepEqual(await page.evaluate("ended.sort()"), [1, 2]);
    });

    test("the page learns that the extension is too old", async () => {
      const signed = await market.ask(demo.read("harbor-app.json"));
      const { page, answer } = await request(browser, market.origin, signed, { minVersion: "1.0.1" });
      assert.deepEqual(await answer(), { status: "outdated" });
      assert.equal(await page.evaluate("extensionStatus({ minVersion: '1.0.0' })"), "ready");
    });
  });
}

test("the command packs what it unpacks, with Android in Firefox's manifest, and names a wrong setting", () => {
  for (const brand of ["chromium", "firefox"]) {
    const packed = unzipSync(readFileSync(join(asking, `${brand}-1.0.zip`)));
    assert.deepEqual(Object.keys(packed).sort(), readdirSync(join(asking, brand)).sort());
    assert.equal(Buffer.from(packed["manifest.json"]!).includes("gecko_android"), brand === "firefox");
  }
  assert.throws(() => market.makeExtension("wrong", { origins: ["http://apply.example"] }), /origins\[0\]/);
  assert.throws(() => market.makeExtension("wrong", { templateKeys: ["nonsense"] }), /public key/);
});
