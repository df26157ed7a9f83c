// Journeys on which the borrower has to do something more. Which failure gets which words is tested in crates/flow.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { type AskOptions, readTemplate, verify } from "blindnotary";
import type { Page } from "puppeteer-core";

import { BRANDS, Browser, close, control, logIn, look, press, reloads, see, textOf, textsOf } from "./browser.js";
import { BANK, begin, FLOW, LOAN, Market, NAME_PAGE, proved, REVIEW, useBrowser } from "./market.js";
import { type Demo, startDemo, stopAll, until } from "./stage.js";

const JSON_TYPE = { "Content-Type": "application/json" };

let demo: Demo;
let market: Market;
let extension: string;

before(async () => {
  demo = await startDemo();
  market = await Market.start(demo);
  extension = market.makeExtension("own");
});

after(stopAll);

for (const brand of BRANDS) {
  describe(brand, () => {
    let browser: Browser;
    useBrowser(
      async () => (browser = await Browser.launch(brand, demo, join(extension, brand))),
      () => market,
    );

    async function apply(user?: string, changes: Partial<AskOptions> = {}, template = demo.read("harbor-app.json")) {
      return begin(browser, market.origin, await market.ask(template, changes), user);
    }

    async function fails(flow: Page, whose: string, title: string): Promise<string> {
      const text = await see(flow, title);
      assert.equal(await textOf(flow, ".whose"), whose);
      assert.doesNotMatch(text, /notar|ticket|relay|selector|websocket|session/i);
      await look(flow, `${brand}-${title.toLowerCase().replace(/\W+/g, "-")}`);
      return text;
    }

    test("a bank's text stays text, and a code that may be a token is shared only once the borrower has agreed", async () => {
      const code = "123e4567-e89b-12d3-a456-426614174000";
      const note = "<img src=x> Ann";
      const cookie = `id=${crypto.randomUUID()}`;
      market.answer = ({ url }, response) => {
        if (url === "/me") response.writeHead(200, JSON_TYPE).end(JSON.stringify({ name: code, note }));
        else response.writeHead(200, { "Content-Type": "text/html", "Set-Cookie": cookie }).end("Welcome");
      };
      const [login, headers] = [`https://${market.site}/`, { Cookie: "id={{id}}" }];
      const requests = [{ url: `${login}me`, headers, ...NAME_PAGE, json: { name: "{name}", note: "{note}" } }];
      const text = { type: "text", show: true };
      const template = market.sign({ login, requests, fields: { name: text, note: text } });
      const { flow, answer } = await apply(undefined, {}, template);
      await proved(flow);
      await see(flow, "Check these codes");
      assert.deepEqual([await textsOf(flow, ".values dd"), await textsOf(flow, "main img")], [[code, note], []]);
      assert.deepEqual(await textsOf(flow, ".codes dd"), [`name = ${code}`]);
      const bottom = await flow.$eval("input", (box) => Math.ceil(box.getBoundingClientRect().bottom + scrollY));
      await flow.setViewport({ width: 800, height: bottom + 20 });
      await (await control(flow, "Share")).evaluate((button) => (scrollTo(0, 0), button.click()));
      const isInSight = (box: Element) => {
        const { x, y } = box.getBoundingClientRect();
        return document.elementFromPoint(x + 5, y + 5) === box;
      };
      assert.ok(await flow.$eval("input", isInSight), "the buttons cover the box that must be ticked");
      await look(flow, `${brand}-codes`);
      await press(flow, "I agree to show these codes");
      await press(flow, "Share");
      const expected = { trust: demo.read("trust.json"), template, bind: LOAN, cacert: demo.read("ca.pem") };
      const { fields } = await verify((await answer()).proof!, { ...expected, inspect: true });
      assert.deepEqual(fields, { name: code, note });
    });

    test("a PDF is reviewed as one document, of which the borrower gets the lender's very bytes", async () => {
      const pdf = Buffer.from("%PDF-1.4\n%\xe2\xe3\n<< /ID [<3da0d377d4b10814f0c8fa9dae8ad9e3>] >>\n%%EOF\n", "latin1");
      market.answer = ({ url }, response) => {
        if (url === "/statement") response.setHeader("Content-Type", "application/pdf").end(pdf);
        else response.writeHead(200, { "Content-Type": "text/html", "Set-Cookie": cookie }).end("Welcome");
      };
      const [login, cookie] = [`https://${market.site}/`, `id=${crypto.randomUUID()}`];
      const file = { content_type: "application/pdf", document: "Statement" };
      const requests = [{ url: `${login}statement`, headers: { Cookie: "id={{id}}" }, ...file }];
      const template = market.sign({ login, requests, fields: {} });
      const { flow, answer } = await apply(undefined, {}, template);
      await proved(flow);
      await look(flow, `${brand}-document`);
      await press(flow, "Details");
      assert.doesNotMatch(await see(flow, "The whole document (PDF, 1 KB)"), /%PDF|3da0d377|codes/);
      await flow.evaluate(`{
        URL.createObjectURL = (blob) => ((window.saved = blob), "#");
        HTMLAnchorElement.prototype.click = function () { window.savedAs = this.download };
      }`);
      await press(flow, "Read a copy of");
      assert.match((await flow.evaluate("savedAs")) as string, /^(?!document\.).+\.pdf$/);
      assert.equal(
        await flow.evaluate("saved.arrayBuffer().then((it) => new Uint8Array(it).toBase64())"),
        pdf.toString("base64"),
      );
      await press(flow, "Share");
      const expected = { trust: demo.read("trust.json"), template, bind: LOAN, cacert: demo.read("ca.pem") };
      const { valid, body } = await verify((await answer()).proof!, expected);
      assert.deepEqual([valid, Buffer.from(body!)], [true, pdf]);
    });

    test("the balance is too low, and another account will do", async () => {
      const { flow, bank } = await apply("bob");
      const text = await fails(flow, "About your account", "Your account doesn't meet Ledgerlight's condition");
      assert.match(text, /“Checking balance, USD” is at least 5,000/);
      await reloads(bank, () => press(flow, "Try another account"));
      await see(bank, "Bob Barnes");
      await see(flow, "log out and log in again");
      await press(bank, "Log out");
      await logIn(bank, "ann");
      await see(flow, REVIEW);
    });

    test("of two accounts, the one that meets the condition is proved, and nothing tells of the other", async () => {
      const { flow, answer } = await apply("eve");
      await proved(flow);
      assert.deepEqual(await textsOf(flow, ".values dd"), ["Eve Evans", "Is at least 5,000.00 (in one row)"]);
      await press(flow, "Share");
      const lender = { trust: demo.read("trust.json"), bind: LOAN, cacert: demo.read("ca.pem") };
      const template = demo.read("harbor-app.json");
      const verified = await verify((await answer()).proof!, { ...lender, template });
      const pieces = verified.sessions.flatMap(({ response }) => response.body);
      assert.deepEqual([verified.valid, verified.also_shown, pieces.filter((it) => "text" in it)], [true, [], []]);
    });

    test("a page of another shape is reported only if the borrower says so, and without its text", async () => {
      const renamed = demo.read("harbor-app.json").replace('"name": "{holder}"', '"fullName": "{holder}"');
      const template = market.sign(JSON.parse(renamed) as object);
      const mismatch = { place: "/requests/0/json/fullName", kind: "missing" };
      const report = { template: (await readTemplate(template)).hash, failure: "page_changed", mismatch };
      for (const isTold of [false, true]) {
        const { flow, answer } = await apply("ann", {}, template);
        const text = await fails(flow, "On Ledgerlight's side", "The details couldn't be read from harbor.test");
        assert.match(text, /with no text of your page/);
        await press(flow, isTold ? "Tell Ledgerlight" : "Back to Ledgerlight");
        const answered = await answer();
        const attempt = answered.report?.attempt ?? "";
        assert.deepEqual(answered, { status: "not_shared", ...(isTold && { report: { ...report, attempt } }) });
        await browser.reset();
      }
    });

    test("the bank's tab is closed, or the borrower is too quick to say that they have logged in", async () => {
      const { flow, bank } = await apply();
      await close(bank);
      await fails(flow, "In your browser", "Your bank's tab was closed");
      await press(flow, "Open my bank again");
      const again = await browser.tab(BANK);
      await press(flow, "I've logged in");
      await fails(flow, "At your bank", "Your accounts haven't appeared yet");
      await reloads(again, () => press(flow, "Go to my bank"));
      await logIn(again, "ann");
      await see(flow, REVIEW);
    });

    test("the extension's tab or the marketplace's is closed", async () => {
      const first = await apply();
      await close(first.flow);
      assert.deepEqual(await first.answer(), { status: "not_shared" });
      await close(first.bank);

      const second = await apply("ann");
      await see(second.flow, REVIEW);
      await close(second.page);
      await fails(second.flow, "In your browser", "Ledgerlight's page was closed");
      await press(second.flow, "Close this tab");
      await until("the tab to close", async () => (await browser.tabs(FLOW)).length === 0);
    });

    test("a page that withdraws its ask closes the extension's tab", async () => {
      const page = await browser.open(market.origin);
      await until("the page's script", () => page.evaluate("'requestProof' in window"));
      const signed = JSON.stringify(await market.ask(demo.read("harbor-app.json")));
      await page.evaluate(
        `window.asking = new AbortController(); void requestProof(${signed}, { signal: asking.signal }).catch(() => {})`,
      );
      await see(await browser.tab(FLOW), "would like to confirm");
      await page.evaluate("asking.abort()");
      await until("the tab to close", async () => (await browser.tabs(FLOW)).length === 0);
    });

    test("a login in a pop-up window is noticed", async () => {
      const pages: Record<string, string> = {
        "/": `<button onclick="open('/window', 'login', 'popup,width=500,height=500')">Log in</button>`,
        "/window": `<script>fetch("/me", { headers: { Authorization: "Bearer ${crypto.randomUUID()}" } })</script>`,
      };
      market.answer = ({ url = "" }, response) => {
        if (url === "/me") response.writeHead(200, JSON_TYPE).end('{"name":"Ann"}');
        else response.writeHead(200, { "Content-Type": "text/html" }).end(pages[url]);
      };
      const requests = [
        { url: `https://${market.site}/me`, headers: { Authorization: "Bearer {{token}}" }, ...NAME_PAGE },
      ];
      const { flow, bank } = await apply(undefined, {}, market.sign({ login: `https://${market.site}/`, requests }));
      await press(bank, "Log in");
      await see(flow, REVIEW);
    });
  });
}

describe("Firefox with stricter settings", { skip: !BRANDS.includes("firefox") }, () => {
  async function logInWith(
    context: TestContext,
    template: string,
    preferences: Record<string, unknown>,
  ): Promise<Page> {
    const browser = await Browser.launch("firefox", demo, join(extension, "firefox"), preferences);
    context.after(() => browser.driver.close());
    const signed = await market.ask(demo.read(template));
    const { flow, bank } = await begin(browser, market.origin, signed, "ann");
    await see(bank, "Ann Archer");
    return flow;
  }

  test("first-party isolation doesn't hide the bank's cookie", async (context) => {
    const flow = await logInWith(context, "harbor-classic.json", { "privacy.firstparty.isolate": true });
    // The extension's own request has another jar there, so it can't tell by itself that a plain page is the login's.
    await press(flow, "I've logged in");
    await see(flow, REVIEW);
  });

  test("known_issue_first_party_isolation_hides_a_login_whose_page_runs_no_script", async (context) => {
    const flow = await logInWith(context, "harbor-classic.json", { "privacy.firstparty.isolate": true });
    await sleep(5000);
    await assert.doesNotReject(control(flow, "I've logged in"), "the login is now noticed");
  });
});
