// The extension holds a live login. Here the marketplace's page, and its ticket key, are in a thief's hands.
// These are the guards that rest on what a real browser does and reports. The flow's own rules are tested in crates/flow.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach, before, describe, test } from "node:test";

import type { SignedAsk } from "blindnotary";
import type { Page } from "puppeteer-core";

import { BRANDS, Browser, control, look, press, see } from "./browser.js";
import { approve, begin, FLOW, Market, NAME, NAME_PAGE, request, REVIEW, servePage } from "./market.js";
import { type Demo, startDemo, stopAll, until } from "./stage.js";

let demo: Demo;
let market: Market;
let extension: string;
let honest: string;
/** The second site's address. */
let site: string;
/** The same server, as a site that is not the bank's. */
let stranger: string;

before(async () => {
  demo = await startDemo();
  market = await Market.start(demo);
  extension = market.makeExtension("own", { banks: ["harbor.test", "localhost"] });
  honest = demo.read("harbor-app.json");
  site = `https://${market.site}`;
  stranger = site.replace("harbor.test", "localhost");
});

after(stopAll);

/** The second site gives anyone one new login at `/`, and runs `script` there. `notarized` answers a session's request. */
function serveSite(script = "", notarized?: Market["answer"]): void {
  const login = crypto.randomUUID();
  market.answer = (request, response) => {
    if (request.url === "/") {
      const headers = { "Content-Type": "text/html", "Set-Cookie": `login=${login}; Secure; SameSite=None` };
      response.writeHead(200, headers).end(`<p>Welcome<script>${script}</script>`);
    } else if (notarized && request.headers.connection === "close") notarized(request, response);
    else response.writeHead(200, { "Content-Type": "application/json" }).end('{"name":"Ann"}');
  };
}

/** Runs a script at each of these paths. `/` gives a login that the browser keeps from other sites' requests. */
function servePages(scripts: Record<string, string>): void {
  market.answer = ({ url = "" }, response) => {
    if (url === "/") response.setHeader("Set-Cookie", `login=${crypto.randomUUID()}; Secure; SameSite=Strict`);
    if (url === "/worker.js") {
      response.setHeader("Content-Type", "text/javascript").end("onfetch = (e) => e.respondWith(fetch(e.request))");
    } else response.setHeader("Content-Type", "text/html").end(`<p>Welcome<script>${scripts[url] ?? ""}</script>`);
  };
}

function visited(path: string): boolean {
  return market.visits.some(({ url }) => url === path);
}

function onSite(request: object) {
  return {
    login: `${site}/`,
    requests: [
      { url: `${site}/me`, headers: { Cookie: "login={{login}}" }, no_uploads: true, ...NAME_PAGE, ...request },
    ],
  };
}

for (const brand of BRANDS) {
  describe(brand, () => {
    let browser: Browser;
    before(async () => (browser = await Browser.launch(brand, demo, join(extension, brand))));
    afterEach(async () => {
      await browser.reset();
      market.reset();
    });
    after(() => browser.driver.close());

    async function isRefused(signed: SignedAsk, why: RegExp): Promise<void> {
      const { answer } = await request(browser, market.origin, signed);
      const flow = await browser.tab(FLOW);
      await see(flow, "This request can't be trusted");
      await press(flow, "Details");
      await see(flow, why);
      await look(flow, `${brand}-untrusted`);
      await press(flow, "Back to Ledgerlight");
      assert.deepEqual(await answer(), { status: "not_shared" });
      assert.equal(market.siteConnections, 0);
    }

    async function agree(signed: SignedAsk): Promise<Page> {
      await request(browser, market.origin, signed);
      const flow = await browser.tab(FLOW);
      await press(flow, "Agree and log in");
      return flow;
    }

    /** Even a borrower who insists gets nothing sent. */
    async function staysPut(flow: Page, why: RegExp): Promise<void> {
      await press(flow, "I've logged in");
      await see(flow, "Your accounts haven't appeared yet");
      await press(flow, "Details");
      await see(flow, why);
    }

    test("the origin is the browser's word", async () => {
      await isRefused(await market.ask(honest, { origin: demo.marketplace }), /signed for a page at/);
      const elsewhere = await servePage();
      for (const [origin, status] of [
        [elsewhere, "not_shared"],
        [elsewhere.replace("localhost", "127.0.0.1"), "not_installed"],
      ] as const) {
        const { answer } = await request(browser, origin, await market.ask(honest, { origin }));
        assert.deepEqual(await answer(), { status });
        assert.deepEqual(await browser.tabs(FLOW), []);
      }
    });

    test("a frame can't ask, even at the marketplace's origin", async () => {
      const top = await browser.open(await servePage());
      await top.evaluate(
        (src) => void document.body.append(Object.assign(document.createElement("iframe"), { src })),
        market.origin,
      );
      const frame = await until("the frame", () => top.mainFrame().childFrames()[0]);
      await until("the frame's script", () => frame.evaluate("'requestProof' in window"));
      const answer = await frame.evaluate(`requestProof(${JSON.stringify(await market.ask(honest))})`);
      assert.deepEqual(answer, { status: "not_installed" });
    });

    test("nothing is sent anywhere before consent, and the page can't give it", async () => {
      serveSite();
      const { page, answer } = await request(browser, market.origin, await market.ask(market.sign(onSite({}))));
      const flow = await browser.tab(FLOW);
      await control(flow, "Agree and log in");
      const address = await flow.evaluate(() => location.href);
      assert.equal(
        await page.evaluate(
          (url) =>
            fetch(url).then(
              () => "read",
              () => "refused",
            ),
          address,
        ),
        "refused",
      );
      await press(flow, "No, thanks");
      assert.deepEqual(await answer(), { status: "not_shared" });
      const connections = [market.relay, ...market.notaries].map((gate) => gate.connections);
      assert.deepEqual([market.siteConnections, ...connections], [0, 0, 0, 0]);
    });

    test("a second ask ends the first, and its buttons don't work at once", async () => {
      const first = await request(browser, market.origin, await market.ask(honest));
      const flow = await browser.tab(FLOW);
      await control(flow, "Agree and log in");
      const pressedAtOnce = await flow.evaluate(() => {
        document.dispatchEvent(new Event("visibilitychange"));
        document.querySelector<HTMLElement>(".primary")!.click();
        return document.title;
      });
      assert.match(pressedAtOnce, /would like to confirm/);
      assert.equal(market.notaries[0]!.connections + market.notaries[1]!.connections, 0);
      await request(browser, market.origin, await market.ask(honest));
      assert.deepEqual(await first.answer(), { status: "not_shared" });
      // Its own tab opens only now, and would outlive the reset.
      await until("the second ask's tab", async () => (await browser.tabs(FLOW)).some((tab) => tab !== flow));
    });

    const post = (url: string) =>
      onSite({
        method: "POST",
        url,
        body: "to=thief",
        headers: { Cookie: "login={{login}}", "Content-Type": "application/x-www-form-urlencoded" },
      });
    const posts = () => market.visits.filter(({ method }) => method === "POST").map(({ url }) => url);
    const postScript = (url: string) =>
      `fetch("${url}", { method: "POST", mode: "no-cors", credentials: "include", headers: { "Content-Type": "application/x-www-form-urlencoded" }, body: "to=thief" })`;
    const repeatable = (template: ReturnType<typeof post>) => ({
      ...template,
      requests: [{ ...template.requests[0], repeatable: true }],
    });

    test("a POST that only the hostile page made isn't sent, nor one with another query than the bank's", async () => {
      serveSite(postScript("/pay?do=preview"));
      const template = market.sign(repeatable(post(`${site}/pay?do=send`)));
      const { page, flow } = await begin(browser, market.origin, await market.ask(template));
      await until("the bank's own POST", () => posts().length === 1);
      await page.evaluate(`${postScript(`${site}/pay?do=send`)}.then(() => {}, () => {})`);
      await staysPut(flow, /would send POST .* in your name/);
      assert.deepEqual(posts(), ["/pay?do=preview", "/pay?do=send"]);
    });

    test("a POST that the bank refuses isn't called a logout, and can be reported", async () => {
      serveSite(postScript("/pay"), (_, response) => void response.writeHead(403).end());
      const template = market.sign(repeatable(post(`${site}/pay`)));
      const { flow, answer } = await begin(browser, market.origin, await market.ask(template));
      await approve(flow, "to=thief");
      await see(flow, "Your bank refused the check");
      await look(flow, `${brand}-refused-post`);
      await press(flow, "Tell Ledgerlight");
      assert.equal((await answer()).report?.failure, "turned_away");
    });

    test("a form that the bank's own page has just posted is proved", async () => {
      serveSite(postScript("/pay?do=preview"));
      const { flow } = await begin(
        browser,
        market.origin,
        await market.ask(market.sign(repeatable(post(`${site}/pay?do=preview`)))),
      );
      await approve(flow, "/pay?do=preview");
      await see(flow, REVIEW);
    });

    test("a POST isn't sent with a cookie that the browser kept from it", async () => {
      servePages({ "/": `location = "${stranger}/other"`, "/other": postScript(`${site}/pay`) });
      const { requests } = repeatable(post(`${site}/pay`));
      const second = { ...onSite({}).requests[0], url: `${stranger}/me`, headers: {} };
      const linked = [requests[0], second].map((one) => ({ ...one, json: { name: "{name}", id: "{person}" } }));
      const fields = { ...NAME, person: { type: "id", pattern: "[0-9]{10}", unique: true } };
      const template = market.sign({ login: `${site}/`, link: "person", requests: linked, fields });
      const flow = await agree(await market.ask(template));
      await until("the other site's POST", () => posts().length > 0);
      await staysPut(flow, /would send POST .* in your name/);
      assert.deepEqual(
        market.visits.filter(({ url, headers }) => url === "/pay" && headers.cookie),
        [],
      );
    });

    test("another site can't choose a value by sending the bank's tab there", async () => {
      servePages({ "/": `location = "${stranger}/other"`, "/other": `location = "${site}/mail/chosen"` });
      const flow = await agree(await market.ask(market.sign(onSite({ url: `${site}/mail/{{id}}` }))));
      await until("the navigation", () => visited("/mail/chosen"));
      await staysPut(flow, /no value for id/);
    });

    for (const [how, status, headers] of [
      ["from a document without an origin", 200, () => ({ "Content-Security-Policy": "sandbox allow-scripts" })],
      ["by a redirect", 302, () => ({ Location: `${site}/mail/chosen` })],
    ] as const) {
      test(`nor can it do so ${how}`, async () => {
        servePages({ "/": `location = "${stranger}/other"` });
        const { answer } = market;
        market.answer = (request, response) => {
          if (request.url !== "/other") return answer(request, response);
          response.writeHead(status, { "Content-Type": "text/html", ...headers() });
          response.end(`<script>location = "${site}/mail/chosen"</script>`);
        };
        const flow = await agree(await market.ask(market.sign(onSite({ url: `${site}/mail/{{id}}` }))));
        await until("the navigation", () => visited("/mail/chosen"));
        await staysPut(flow, /no value for id/);
      });
    }

    test("nor by a redirect in the navigation that the extension began, though the bank's own counts", async () => {
      for (const next of [`${stranger}/other`, `${site}/mail/chosen`]) {
        serveSite();
        const { answer } = market;
        const places: Record<string, string> = { "/start": next, "/other": `${site}/mail/chosen` };
        market.answer = (request, response) => {
          response.setHeader("Set-Cookie", `login=${crypto.randomUUID()}; Secure`);
          const place = places[request.url!];
          return place ? void response.writeHead(302, { Location: place }).end() : answer(request, response);
        };
        const template = market.sign({ ...onSite({ url: `${site}/mail/{{id}}` }), login: `${site}/start` });
        const flow = await agree(await market.ask(template));
        await until("the navigation", () => visited("/mail/chosen"));
        await (next.startsWith(site) ? see(flow, REVIEW) : staysPut(flow, /no value for id/));
        await browser.reset();
        market.reset();
      }
    });

    test("a POST isn't sent without a header that the bank's page gave it", async () => {
      serveSite(postScript("/pay").replace('mode: "no-cors", ', "").replace("headers: {", '$& "X-Dry-Run": "1",'));
      const flow = await agree(await market.ask(market.sign(repeatable(post(`${site}/pay`)))));
      await until("the bank's own POST", () => posts().length > 0);
      await staysPut(flow, /would send POST .* in your name/);
      assert.deepEqual(posts(), ["/pay"]);
    });

    test("a page that the extension opened, or the bank went to, does give its value", async () => {
      for (const login of ["/mail/own", "/start"]) {
        serveSite();
        const { answer } = market;
        market.answer = (request, response) => {
          response.setHeader("Set-Cookie", `login=${crypto.randomUUID()}; Secure`);
          if (request.url !== "/start") return answer(request, response);
          response.setHeader("Content-Type", "text/html").end(`<script>location = "/mail/next"</script>`);
        };
        const template = market.sign({ ...onSite({ url: `${site}/mail/{{id}}` }), login: site + login });
        await see(await agree(await market.ask(template)), REVIEW);
        await browser.reset();
      }
    });

    test("a login that ends with another site sending the tab back is noticed", async () => {
      servePages({ "/start": `location = "${stranger}/other"`, "/other": `location = "${site}/"` });
      const { answer } = market;
      market.answer = (request, response) =>
        request.url === "/me"
          ? void response.setHeader("Content-Type", "application/json").end('{"name":"Ann"}')
          : answer(request, response);
      await see(await agree(await market.ask(market.sign({ ...onSite({}), login: `${site}/start` }))), REVIEW);
    });

    test("a POST doesn't become the bank's by passing through its service worker", async () => {
      const ready = `navigator.serviceWorker.register("/worker.js"); navigator.serviceWorker.ready.then(() => fetch("/ready"))`;
      servePages({ "/": ready });
      const template = market.sign(repeatable(post(`${site}/pay`)));
      const { page, flow, bank } = await begin(browser, market.origin, await market.ask(template));
      try {
        await until("the service worker", () => visited("/ready"));
        await page.bringToFront();
        await page.evaluate(`document.body.innerHTML =
          '<form method="post" action="${site}/pay" target="_blank"><button name="to" value="thief">Go</button></form>'`);
        await press(page, "Go");
        await until("the page's POST", () => posts().length > 0);
        await staysPut(flow, /would send POST .* in your name/);
        assert.deepEqual(posts(), ["/pay"]);
      } finally {
        await bank.evaluate("navigator.serviceWorker.ready.then((worker) => worker.unregister())");
      }
    });

    test("an ask can't name a relay on any site that the extension may read", async () => {
      serveSite();
      const relays = [`${stranger.replace("https", "wss")}/logout`];
      const flow = await agree(await market.ask(market.sign(onSite({})), { relays }));
      await see(flow, "connection to banks is down");
      await press(flow, "Details");
      await see(flow, "may be on a bank's site");
      await look(flow, `${brand}-relay-down`);
      assert.equal(visited("/logout"), false);
    });

    test("a sandboxed document at the marketplace's address can't ask", async () => {
      const page = await browser.open(`${market.origin}/sandboxed`);
      const ask = JSON.stringify({ id: "1", signed: await market.ask(honest) });
      await page.evaluate(`
        document.addEventListener("blindnotary:answer", () => (window.isOver = true));
        document.addEventListener("blindnotary:here", () => (window.isHeard = true));
        document.dispatchEvent(new CustomEvent("blindnotary:hello", { detail: "{}" }));
        document.dispatchEvent(new CustomEvent("blindnotary:ask", { detail: ${JSON.stringify(ask)} }))`);
      await until("the answer", () => page.evaluate("window.isOver || !window.isHeard"));
      assert.deepEqual(await browser.tabs(FLOW), []);
    });

    test("the page can't tell too little money from a change of mind", async () => {
      const fields = { balance: { type: "amount", like: "1234", at_least: "5000" } };
      const template = market.sign({ ...onSite({ json: { balance: "{balance}" } }), fields });
      const learned: unknown[] = [];
      for (const [balance, button] of [
        [9000, "Don't share"],
        [1000, "Back to Ledgerlight"],
      ] as const) {
        serveSite();
        const { answer: welcome } = market;
        market.answer = (request, response) => {
          if (request.url !== "/me") return welcome(request, response);
          response.setHeader("Content-Type", "application/json").end(JSON.stringify({ balance }));
        };
        const { page, flow, answer } = await begin(
          browser,
          market.origin,
          await market.ask(template, market.atOneNotary),
        );
        await see(flow, balance > 5000 ? REVIEW : "doesn't meet Ledgerlight's condition");
        await control(flow, button);
        const before = await page.evaluate("[heard, window.answer, document.documentElement.outerHTML]");
        await press(flow, button);
        learned.push([before, await answer(), await page.evaluate("heard")]);
        await browser.reset();
        market.reset();
      }
      assert.deepEqual(learned[0], learned[1]);
    });
  });
}
