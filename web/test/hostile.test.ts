// The extension holds a live login. Here the marketplace's page, and its ticket key, are in a thief's hands.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { join } from "node:path";
import { after, afterEach, before, describe, test } from "node:test";

import type { SignedAsk } from "blindnotary";
import type { Page } from "puppeteer-core";

import type { Ledger } from "../extension/storage.js";
import { BRANDS, Browser, control, look, press, see } from "./browser.js";
import { begin, FLOW, Market, request, REVIEW, servePage } from "./market.js";
import { type Demo, startDemo, stopAll, until } from "./stage.js";
import { stored } from "./storage.js";

const NAME = { name: { select: "/name" } };
/** A field for the link `person`. */
const PERSON = { select: "/name", equals: "{{person}}" };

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
    requests: [{ url: `${site}/me`, headers: { Cookie: "login={{login}}" }, fields: NAME, ...request }],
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

    test("the ticket key can't aim it at another site", async () => {
      const mail = { version: 1, ...onSite({}) };
      const signed = await market.ask(honest);
      await isRefused(market.forge(signed, { template: JSON.stringify(mail) }), /isn't signed/);
      await isRefused(await market.ask(market.sign(mail, "issuer/identity.key")), /isn't a trusted key/);
      await isRefused(await market.ask(honest.replace("5000", "12000")), /changed since it was signed/);
      const [header, , signature] = signed.ask.split(".");
      const claims = market.forge(signed, { bind: "another" }).ask.split(".")[1];
      await isRefused({ ...signed, ask: [header, claims, signature].join(".") }, /signature on the ask/);
      await isRefused({ ...signed, ask: signed.ticket }, /Malformed ask/);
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

    for (const [where, moved] of [
      ["another host", () => ({ url: `${site}/steal`, headers: { Authorization: "Bearer {{token}}" } })],
      ["another host's query", () => ({ url: `${site}/steal?t={{token}}` })],
      [
        "another header",
        () => ({ url: `https://api.harbor.test:${demo.port}/v2/me`, headers: { "X-Note": "{{token}}" } }),
      ],
      [
        "a cookie",
        () => ({ url: `https://api.harbor.test:${demo.port}/v2/me`, headers: { Cookie: "note={{token}}" } }),
      ],
    ] as const) {
      test(`even a signed template can't move a token to ${where}`, async () => {
        const own = {
          url: `https://api.harbor.test:${demo.port}/v2/me`,
          headers: { Authorization: "Bearer {{token}}" },
        };
        const requests = [
          { ...own, fields: { name: PERSON } },
          { ...moved(), fields: { other: PERSON } },
        ];
        const template = market.sign({ login: `https://www.harbor.test:${demo.port}/`, link: "person", requests });
        const { flow, bank } = await begin(browser, market.origin, await market.ask(template), "ann");
        await see(bank, "Ann Archer");
        await staysPut(flow, /would send \{\{token\}\}/);
        assert.deepEqual(market.visits, []);
      });
    }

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

    test("a POST needs to be repeatable", async () => {
      await isRefused(await market.ask(market.sign(post(`${site}/pay`))), /isn't marked as repeatable/);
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

    test("a form that the bank's own page has just posted is proved", async () => {
      serveSite(postScript("/pay?do=preview"));
      const { flow } = await begin(
        browser,
        market.origin,
        await market.ask(market.sign(repeatable(post(`${site}/pay?do=preview`)))),
      );
      await see(flow, REVIEW);
    });

    test("a response can't change a value in the POST that the bank's page made", async () => {
      serveSite(postScript("/pay?do=preview"));
      const [paying] = repeatable(post(`${site}/pay?do={{deed}}`)).requests;
      const requests = [
        { ...onSite({}).requests[0], fields: { person: PERSON, deed: { select: "/name", equals: "{{deed}}" } } },
        { ...paying, fields: { payer: PERSON } },
      ];
      const template = market.sign({ login: `${site}/`, link: "person", requests });
      const flow = await agree(await market.ask(template, market.atOneNotary));
      await see(flow, "The details couldn't be read");
      assert.deepEqual(posts(), ["/pay?do=preview", "/pay?do=preview"]);
    });

    test("a value from the bank's response can't be carried to another site", async () => {
      serveSite();
      const requests = [
        { ...onSite({}).requests[0], fields: { name: PERSON, secret: { select: "/name", equals: "{{secret}}" } } },
        { url: `${stranger}/steal/{{secret}}`, fields: { other: PERSON } },
      ];
      const template = market.sign({ login: `${site}/`, link: "person", requests });
      const { flow, bank } = await begin(browser, market.origin, await market.ask(template));
      await see(bank, "Welcome");
      await staysPut(flow, /would send \{\{secret\}\}/);
    });

    test("a template can't show a header's or a cookie's hole", async () => {
      for (const headers of [{ "X-Auth": "{{login}}" }, { Cookie: "login={{login}}" }]) {
        const template = market.signUnchecked({ ...onSite({ headers }), holes: { login: { shown: true } } });
        await isRefused(await market.ask(template), /shows \{\{login\}\}/);
      }
    });

    test("a POST isn't sent with a cookie that the browser kept from it", async () => {
      servePages({ "/": `location = "${stranger}/other"`, "/other": postScript(`${site}/pay`) });
      const { requests } = repeatable(post(`${site}/pay`));
      const second = { ...onSite({}).requests[0], url: `${stranger}/me`, headers: {} };
      const linked = [requests[0], second].map((one, index) => ({
        ...one,
        fields: { [`name${index}`]: { select: "/name", equals: "{{name}}" } },
      }));
      const template = market.sign({ login: `${site}/`, link: "name", requests: linked });
      const flow = await agree(await market.ask(template));
      await until("the other site's POST", () => posts().length > 0);
      await staysPut(flow, /would send POST .* in your name/);
      assert.deepEqual(
        market.visits.filter(({ url, headers }) => url === "/pay" && headers.cookie),
        [],
      );
    });

    test("a POST isn't sent without a part of the bank's own query", async () => {
      serveSite(postScript("/pay?do=send&dry_run=1"));
      const flow = await agree(await market.ask(market.sign(repeatable(post(`${site}/pay?do=send`)))));
      await until("the bank's own POST", () => posts().length > 0);
      await staysPut(flow, /would send POST .* in your name/);
      assert.deepEqual(posts(), ["/pay?do=send&dry_run=1"]);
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
          response.setHeader("Content-Type", "text/html").end(`<script>location = "/mail/own"</script>`);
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

    for (const [role, title] of [
      ["notaries", "Ledgerlight's service isn't answering"],
      ["relays", "connection to banks is down"],
    ] as const) {
      test(`an ask can't name the bank among its ${role}`, async () => {
        serveSite();
        const flow = await agree(
          await market.ask(market.sign(onSite({})), { [role]: [`wss://${market.site}/logout`] }),
        );
        await see(flow, title);
        await press(flow, "Details");
        await see(flow, "may be on a bank's site");
        assert.equal(visited("/logout"), false);
      });

      test(`nor any other host that the extension wasn't built with, among its ${role}`, async () => {
        serveSite();
        const nearby = market.relay.url.replace("127.0.0.1", "127.0.0.2");
        const flow = await agree(await market.ask(market.sign(onSite({})), { [role]: [nearby] }));
        await see(flow, title);
        await press(flow, "Details");
        await see(flow, "wasn't built with 127.0.0.2 in fleetHosts");
      });
    }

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

    test("a busy page doesn't crowd out the request that the template needs", async () => {
      serveSite(`fetch("/me/7"); for (let n = 0; n < 100; n++) fetch("/other/" + n)`);
      const { answer } = market;
      const held: (() => void)[] = [];
      market.answer = (request, response) => {
        if (request.url === "/me/7" && !visited("/other/99")) held.push(() => answer(request, response));
        else answer(request, response);
        if (request.url === "/other/99") for (const release of held) release();
      };
      await see(await agree(await market.ask(market.sign(onSite({ url: `${site}/me/{{id}}` })))), REVIEW);
    });

    test("no template can show the response, a new cookie or an echoed token", async () => {
      for (const select of ["response", "header:Set-Cookie"]) {
        const template = { version: 1, ...onSite({ fields: { all: { select } } }) };
        assert.throws(() => market.sign(template));
        await isRefused(
          market.forge(await market.ask(honest), { template: JSON.stringify(template) }),
          /template is invalid/,
        );
      }
      const echo = {
        url: `https://api.harbor.test:${demo.port}/v2/sessions`,
        headers: { Authorization: "Bearer {{token}}" },
      };
      const requests = [{ ...echo, fields: { note: { select: "/token" } } }];
      const template = market.sign({ login: `https://www.harbor.test:${demo.port}/`, requests });
      const { flow, answer } = await begin(browser, market.origin, await market.ask(template), "ann");
      await see(flow, "The details couldn't be read");
      await press(flow, "Details");
      await see(flow, /would show the value of the hole token/);
      await press(flow, "Back to Ledgerlight");
      assert.deepEqual(await answer(), { status: "not_shared" });
    });

    test("neither the page nor its relay can tell too little money from a change of mind", async () => {
      const template = market.sign(onSite({ fields: { balance: { select: "/balance", at_least: "5000" } } }));
      const learned: unknown[] = [];
      for (const [balance, button] of [
        [9000, "Don't share"],
        [1000, "Back to Ledgerlight"],
      ] as const) {
        // The connections before the page is asked for depend on timing, and can't depend on the balance.
        let fetches = 0;
        serveSite();
        const { answer: welcome } = market;
        market.answer = (request, response) => {
          if (request.url !== "/me") return welcome(request, response);
          if (request.headers.connection === "close" && fetches++ === 0) market.relay.requests = 0;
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
        learned.push([before, await answer(), await page.evaluate("heard"), fetches, market.relay.requests]);
        await browser.reset();
        market.reset();
      }
      assert.deepEqual(learned[0], learned[1]);
    });

    test("one login loses at most three sessions, across asks and closed tabs", async () => {
      let lost = 0;
      let isStalling = true;
      serveSite("", (request) => {
        lost++;
        if (!isStalling) request.socket.end();
      });
      const ask = async (path: string) => {
        await browser.reset();
        const headers = { Cookie: "login={{login}}", "User-Agent": "{{agent}}" };
        const template = market.sign(onSite({ url: site + path, headers }));
        return begin(browser, market.origin, await market.ask(template, market.atOneNotary));
      };
      await ask("/first");
      await until("the first session's request", () => lost === 1);
      isStalling = false;
      await see((await ask("/second")).flow, "harbor.test isn't answering");
      await see((await ask("/third")).flow, "Please log in afresh");
      const { flow } = await ask("/fourth");
      await see(flow, "Please log in afresh");
      await look(flow, `${brand}-log-in-afresh`);
      assert.equal(lost, 3);

      serveSite();
      await press(flow, "Go to my bank");
      await see(flow, REVIEW);
    });

    test("a cookie that never changes keeps the count until the borrower has logged in afresh", async () => {
      let lost = 0;
      const device = `document.cookie = "device=${crypto.randomUUID()}; Secure"`;
      // As with a bank's rolling cookie, `login` is new at each ask.
      const ask = async () => {
        await browser.reset();
        serveSite(`${device}; fetch("/me")`, ({ socket }) => void (lost++, socket.end()));
        const template = market.sign(onSite({ headers: { Cookie: "login={{login}}; device={{device}}" } }));
        return begin(browser, market.origin, await market.ask(template, market.atOneNotary));
      };
      for (let text = ""; !text.includes("afresh");) text = await see((await ask()).flow, /isn't answering|afresh/);
      const spent = lost;
      const { flow } = await ask();
      await see(flow, "Please log in afresh");
      const renew = async (script: string) => {
        serveSite(script);
        await flow.$eval("h1", (heading) => heading.remove());
        await press(flow, "Go to my bank");
        return see(flow, new RegExp(`afresh|${REVIEW}`));
      };
      assert.match(await renew(""), /afresh/);
      assert.ok(lost === spent && spent <= 3);
      // The new cookie comes only with the answer to the submission.
      const { answer } = (serveSite(), market);
      market.answer = (request, response) => {
        if (request.url === "/")
          response
            .setHeader("Content-Type", "text/html")
            .end(`<form method=post action=/in></form><script>document.forms[0].submit()</script>`);
        else answer(Object.assign(request, request.url === "/in" && { url: "/" }), response);
      };
      await press(flow, "Go to my bank");
      await see(flow, REVIEW);
    });

    const digestOf = (text: string) => createHash("sha256").update(text).digest("hex");
    for (const [name, what, secretOf] of [
      ["pin", "a PIN", (pin: string) => pin],
      ["basic", "a PIN in Base64", (pin: string) => btoa(`ann.archer@example.com:${pin}`)],
      ["hashed", "a PIN's hash", digestOf],
    ] as const) {
      // The keys are the same in every browser.
      if (brand !== BRANDS[0]) continue;
      test(`the count of ${what} is kept at every site, and can't confirm a guess`, async () => {
        let lost = 0;
        const ask = async (pin: string, notarized?: Market["answer"], header = `X-Auth-${name}`, at = site) => {
          await browser.reset();
          serveSite(`fetch("/me", { headers: { "${header}": "${secretOf(pin)}" } })`, notarized);
          const template = { ...onSite({ url: `${at}/me`, headers: { [header]: "{{login}}" } }), login: `${at}/` };
          return agree(await market.ask(market.sign(template), market.atOneNotary));
        };
        const lose = (header?: string, at?: string) =>
          ask("471108", ({ socket }) => void (lost++, socket.end()), header, at);
        const first = await lose();
        await see(first, "Please log in afresh");
        const rows = (await stored(first, "lost-sessions")) as Ledger;
        const [newest] = Object.keys(rows).sort((a, b) => rows[b]!.at - rows[a]!.at);
        const bits = digestOf(secretOf("471108"))[0];
        assert.match(newest!, new RegExp(`^${bits} [0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`));
        assert.deepEqual(Object.keys(rows[newest!]!), ["lost", "at"]);
        // Another template may send it in another place.
        await see(await lose("X-Auth-Other"), "Please log in afresh");
        await see(await lose("X-Auth-Other", stranger), "Please log in afresh");

        let twin = 590214;
        while (digestOf(secretOf(`${twin}`))[0] !== bits) twin++;
        const flow = await ask(`${twin}`);
        await see(flow, REVIEW);
        // As a restart of the browser does. The four bits then find the count.
        const hashes = await flow.evaluate(() => chrome.storage.session.get(null));
        await flow.evaluate(() => chrome.storage.session.clear());
        const restarted = await lose();
        await see(restarted, "Please log in afresh");
        await restarted.evaluate((hashes) => chrome.storage.session.set(hashes), hashes);
        assert.equal(lost, 1);
      });
    }
  });
}
