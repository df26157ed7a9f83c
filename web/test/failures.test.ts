// Each failure has its own words, names whose it is, and leaves nothing stuck.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { ServerResponse } from "node:http";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";

import { type AskOptions, readTemplate, verify } from "blindnotary";
import type { Page } from "puppeteer-core";

import { BRANDS, Browser, close, logIn, look, press, reloads, see, textOf, textsOf } from "./browser.js";
import { BANK, begin, decide, FLOW, LOAN, Market, proved, request, REVIEW, startRelay, useBrowser } from "./market.js";
import { type Demo, start, startBank, startDemo, stopAll, until } from "./stage.js";

const NAME = { name: { select: "/name" } };
const JSON_TYPE = { "Content-Type": "application/json" };
const THEIRS = "On Ledgerlight's side";

let demo: Demo;
let market: Market;
let extension: string;

before(async () => {
  demo = await startDemo();
  market = await Market.start(demo);
  const small = ["--notaries", "1", "--replicas", "1", "--notary-setting", "max_sessions=1"];
  await start("blindnotary", "cluster", "up", "--json", "--dir", demo.file("small"), ...small).next();
  extension = market.makeExtension("own", { trust: ["trust.json", "small/trust.json"] });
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

    async function recovers(flow: Page): Promise<void> {
      market.reset();
      await press(flow, "Try again");
      await see(flow, REVIEW);
    }

    test("a code that may be a token is shared only once the borrower has agreed to it", async () => {
      const code = "123e4567-e89b-12d3-a456-426614174000";
      const template = serveName((_, response) => response.writeHead(200, JSON_TYPE).end(`{"name":"${code}"}`));
      const { flow, answer } = await apply(undefined, {}, template);
      await proved(flow);
      await see(flow, "Check these codes");
      assert.deepEqual(await textsOf(flow, ".codes dd"), [code]);
      await press(flow, "Share");
      await look(flow, `${brand}-codes`);
      await press(flow, "I agree to show these codes");
      await press(flow, "Share");
      const expected = { trust: demo.read("trust.json"), template, bind: LOAN, cacert: demo.read("ca.pem") };
      const { fields } = await verify((await answer()).proof!, { ...expected, inspect: true });
      assert.deepEqual(fields, { name: code });
    });

    test("a bank's text stays text in the review", async () => {
      const name = "<img src=x> Ann";
      const template = serveName((_, response) => response.writeHead(200, JSON_TYPE).end(JSON.stringify({ name })));
      const { flow } = await apply(undefined, {}, template);
      await see(flow, REVIEW);
      assert.deepEqual([await textsOf(flow, ".values dd"), await textsOf(flow, "main img")], [[name], []]);
    });

    test("the notaries are down", async () => {
      for (const gate of market.notaries) gate.reset("down");
      const { flow } = await apply("ann");
      await fails(flow, THEIRS, "Ledgerlight's service isn't answering");
      await recovers(flow);
    });

    test("a second fleet's only notary is busy, and once it has room both fleets vouch", async () => {
      const held: ServerResponse[] = [];
      // A POST's answer trickles, so that its borrower keeps the room for longer than the other one waits for it.
      market.answer = ({ method }, response) => {
        if (method !== "POST") return void response.end();
        const trickle = setInterval(() => response.write("."), 1000);
        held.push(response.writeHead(200, { "Content-Length": 1000 }).on("close", () => clearInterval(trickle)));
      };
      const site = [
        `https://${market.site}/`,
        "--resolve",
        `${market.site}:127.0.0.1`,
        "--cacert",
        demo.file("ca.pem"),
      ];
      const files = ["--config", demo.file("small/client.toml"), "-o", demo.file("held.proof")];
      const holder = start("blindnotary", "prove", ...site, ...files, "-d", "a=b", "--reveal", "body", "--json");
      await until("another borrower to take the room", () => held.length > 0);

      const issuer = {
        key: demo.read("small/issuer/identity.key"),
        certificate: demo.read("small/issuer/identity.cert"),
      };
      const nodes = JSON.parse(demo.read("small/nodes.json")) as { role: string; addr: string }[];
      const notaries = nodes.filter(({ role }) => role === "notary").map(({ addr }) => addr);
      const template = market.sign({ ...(JSON.parse(demo.read("harbor-classic.json")) as object), fleets: 2 });
      const { flow, answer } = await apply("ann", { otherFleets: [{ issuer, tenant: "market", notaries }] }, template);
      await fails(flow, THEIRS, "Ledgerlight's service is busy");
      holder.child.kill();
      await recovers(flow);
      await decide(flow, "Share");
      const trust = [demo.read("trust.json"), demo.read("small/trust.json")];
      const verified = await verify((await answer()).proof!, {
        trust,
        template,
        bind: LOAN,
        cacert: demo.read("ca.pem"),
      });
      assert.equal(verified.sessions?.length, 2);
    });

    test("the relay is down", async () => {
      market.relay.reset("down");
      const { flow } = await apply("ann");
      await fails(flow, THEIRS, "Ledgerlight's connection to banks is down");
      await recovers(flow);
    });

    test("the relay hangs once it carries the bank's traffic, and the bank isn't blamed", async () => {
      market.relay.reset("freezing");
      const { flow } = await apply("ann");
      await fails(flow, THEIRS, "Ledgerlight's connection to banks is down");
      await recovers(flow);
    });

    for (const mode of ["down", "hung", "freezing"] as const) {
      test(`a relay that is ${mode} gives way to the next, unnoticed`, async () => {
        market.relay.reset(mode);
        const { flow } = await apply("ann", { relays: [market.relay.url, ...demo.relays] });
        await see(flow, REVIEW);
        assert.ok(market.relay.connections > 0);
      });
    }

    test("the relay doesn't allow the bank", async () => {
      const { flow } = await apply("ann", { relays: [await startRelay(demo, [market.site])] });
      await fails(flow, THEIRS, "Ledgerlight's service isn't set up for harbor.test");
    });

    test("the ask has expired, or its ticket has", async () => {
      const template = demo.read("harbor-app.json");
      const expired = await market.ask(template, { validForSeconds: 0 });
      const { answer } = await request(browser, market.origin, expired);
      const flow = await browser.tab(FLOW);
      await fails(flow, "Nobody's fault", "This request has expired");
      await press(flow, "Back to Ledgerlight");
      assert.deepEqual(await answer(), { status: "not_shared" });

      await request(browser, market.origin, { ...(await market.ask(template)), ticket: expired.ticket });
      const next = await browser.tab(FLOW);
      await press(next, "Agree and log in");
      await fails(next, "Nobody's fault", "This request has expired");
    });

    test("the login lapses, and a new one carries on", async () => {
      market.relay.reset("down");
      const { flow, bank } = await apply("ann");
      await see(flow, "Try again");
      await press(bank, "Log out");
      await see(bank, "This bank is for testing");
      market.reset();
      await press(flow, "Try again");
      await fails(flow, "At your bank", "You have been logged out");
      await reloads(bank, () => press(flow, "Log in again"));
      await logIn(bank, "carla");
      assert.match(await see(flow, REVIEW), /Carla/);
    });

    test("the balance is too low, and another account will do", async () => {
      const { flow, bank } = await apply("bob");
      const text = await fails(flow, "About your account", "Your account doesn't meet Ledgerlight's condition");
      assert.match(text, /“Checking balance, USD” has to be at least 5,000/);
      await reloads(bank, () => press(flow, "Try another account"));
      await see(bank, "Bob Barnes");
      await see(flow, "log out and log in again");
      await press(bank, "Log out");
      await logIn(bank, "ann");
      await see(flow, REVIEW);
    });

    test("a new login's token isn't sent with the last login's customer", async () => {
      const { flow, bank } = await apply("bob");
      await fails(flow, "About your account", "Your account doesn't meet Ledgerlight's condition");
      await reloads(bank, () => press(flow, "Try another account"));
      await see(bank, "Bob Barnes");
      await press(bank, "Log out");
      // Ann's page never names her in an address, so Bob's number stays the last that was seen.
      await bank.evaluate(`{
        const send = fetch;
        fetch = (url, options) => (/accounts|graphql/.test(url) ? new Promise(() => {}) : send(url, options));
      }`);
      await logIn(bank, "ann");
      await see(flow, REVIEW);
    });

    test("two accounts fit, and the borrower chooses if the template allows it", async () => {
      const one = JSON.parse(demo.read("harbor-app.json").replace('"any": true,', "")) as object;
      await fails((await apply("eve", {}, market.sign(one))).flow, "About your account", "More than one account fits");
      await browser.reset();
      const { flow } = await apply("eve");
      await decide(flow, "Choose another");
      await press(flow, "$15.00");
      await see(flow, "That one doesn't meet the condition");
      await look(flow, `${brand}-which-one`);
      await press(flow, "$9,000.00");
      await see(flow, REVIEW);
      assert.deepEqual(await textsOf(flow, ".values dd"), [
        "Eve Evans",
        "At least 5,000 (1 of 2, picked by the borrower)",
      ]);
      assert.match(await textOf(flow, ".also"), /"CHECKING" in 2 places/);
      await look(flow, `${brand}-picked`);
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

    test("the extension is older than the fleet, or than the ask", async () => {
      market.relay.reset("newer");
      await fails((await apply("ann")).flow, "In your browser", "This extension needs an update");
      await browser.reset();
      await request(
        browser,
        market.origin,
        market.forge(await market.ask(demo.read("harbor-app.json")), { version: 2 }),
      );
      await fails(await browser.tab(FLOW), "In your browser", "This extension needs an update");
    });

    test("the bank ties a login to one address", async () => {
      // The relay reaches the bank from 127.0.0.2, and the browser from 127.0.0.1.
      const port = await startBank(demo.file("bank"), "--tie-to-address");
      const detour = createServer((near) => {
        const far = connect({ host: "127.0.0.1", port, localAddress: "127.0.0.2" });
        near
          .on("error", () => {})
          .pipe(far.on("error", () => {}))
          .pipe(near);
      });
      await once(detour.listen(port, "127.0.0.2").unref(), "listening");
      const relays = [await startRelay(demo, [`api.harbor.test:${port}`], "127.0.0.2")];
      const template = JSON.parse(demo.read("harbor-app.json").replaceAll(`:${demo.port}/`, `:${port}/`)) as object;
      const { flow } = await apply("ann", { relays }, market.sign(template));
      await fails(flow, "At your bank", "Your bank turned the check away");
      await press(flow, "Try again");
      await fails(flow, "At your bank", "Your bank may accept your login only from this device");
    });

    /** A bank whose `/me` has a name. `fail` may answer a request for it instead, and says whether it did. */
    function serveName(fail: (isNotarized: boolean, response: ServerResponse) => unknown): string {
      const cookie = `id=${crypto.randomUUID()}`;
      market.answer = ({ url, headers }, response) => {
        if (url !== "/me")
          response.writeHead(200, { "Content-Type": "text/html", "Set-Cookie": cookie }).end("Welcome");
        else if (!fail(headers.connection === "close", response))
          response.writeHead(200, JSON_TYPE).end('{"name":"Ann"}');
      };
      const requests = [{ url: `https://${market.site}/me`, headers: { Cookie: "id={{id}}" }, fields: NAME }];
      return market.sign({ login: `https://${market.site}/`, requests });
    }

    test("a list that goes on isn't called too little money", async () => {
      const pay = { select: "$.rows[?@.type=='PAY'].amount", sum: true, item: "/type", at_least: "9000" };
      const neighbours = { "/next": [null], "/rows/*/type": ["PAY"], "/rows/~others": "any" };
      for (const [next, whose, title] of [
        ["/me?page=2", "At your bank", "Your list may go on to another page"],
        [null, "About your account", "Your account doesn't meet Ledgerlight's condition"],
      ] as const) {
        const page = JSON.stringify({ rows: [{ type: "PAY", amount: 4000 }], next });
        const named = serveName((_, response) => response.writeHead(200, JSON_TYPE).end(page));
        const { login, requests } = JSON.parse(named) as { login: string; requests: object[] };
        const template = { version: 2, login, requests: [{ ...requests[0], fields: { pay }, neighbours }] };
        await fails((await apply(undefined, {}, market.sign(template))).flow, whose, title);
        await browser.reset();
      }
    });

    for (const status of [503, 429]) {
      test(`a bank's ${status} is the bank's, and passes`, async () => {
        let isDown = true;
        const template = serveName(
          (isNotarized, response) => isDown && isNotarized && response.writeHead(status).end(),
        );
        const { flow } = await apply(undefined, {}, template);
        await fails(flow, "At your bank", "harbor.test is busy or down");
        isDown = false;
        await recovers(flow);
      });
    }

    test("a page that is gone isn't taken for a lapsed login", async () => {
      const template = serveName((isNotarized, response) => isNotarized && response.writeHead(404).end());
      await fails((await apply(undefined, {}, template)).flow, THEIRS, "The details couldn't be read from harbor.test");
    });

    for (const [whom, title] of [
      ["one request", "Your bank turned the check away"],
      ["the browser too", "Your bank showed another page"],
    ] as const) {
      test(`a notice of maintenance that meets ${whom} is the bank's, and passes`, async () => {
        let state: "open" | "closed" | "reopened" = "open";
        const template = serveName((isNotarized, response) => {
          if (isNotarized && state === "open") state = "closed";
          const isClosed = state === "closed" && (isNotarized || whom === "the browser too");
          return isClosed && response.writeHead(200, { "Content-Type": "text/html" }).end("<h1>Back soon</h1>");
        });
        const { flow } = await apply(undefined, {}, template);
        await fails(flow, "At your bank", title);
        state = "reopened";
        await recovers(flow);
      });
    }

    test("a changed page is reported only if the borrower chooses, by template and kind", async () => {
      const template = serveName(
        (isNotarized, response) => isNotarized && response.writeHead(200, JSON_TYPE).end("{}"),
      );
      const report = { template: (await readTemplate(template)).hash, failure: "page_changed" };
      for (const [button, told] of [
        ["Back to Ledgerlight", {}],
        ["Tell Ledgerlight", { report }],
      ] as const) {
        const { flow, answer } = await apply(undefined, {}, template);
        await fails(flow, THEIRS, "The details couldn't be read from harbor.test");
        await press(flow, button);
        assert.deepEqual(await answer(), { status: "not_shared", ...told });
        await browser.reset();
      }
    });

    test("whether a report is offered never depends on a bound", async () => {
      const template = JSON.parse(demo.read("harbor-classic.json")) as { requests: [{ fields: object }] };
      const [{ fields }] = template.requests;
      // Each template fails for Ann, who meets the balance's bound, and for Bob, who doesn't.
      for (const [trap, isOffered] of [
        [{ select: "css:main > h1", at_least: "1", surroundings: "<h1>{value}</h1>" }, false],
        [{ select: "#gone", form: "name", surroundings: "<p>{value}</p>" }, true],
      ] as const) {
        template.requests[0].fields = { ...fields, trap };
        for (const user of ["ann", "bob"]) {
          const { flow, bank } = await apply(user, {}, market.sign(template));
          await until("the bank's page", () => bank.url().endsWith("/account"));
          if (isOffered) await press(flow, "I've logged in");
          assert.equal((await see(flow, "Back to Ledgerlight")).includes("Tell Ledgerlight"), isOffered);
          await browser.reset();
        }
      }
    });

    /** Applies at a bank whose page spends a one-time token by `script`, as the template's request `taking` would. */
    async function applyWithSpentToken(
      taking: { url: string; headers?: object; method?: string; repeatable?: boolean },
      script: string,
    ): Promise<Page> {
      const unspent = new Set<string>();
      const cookie = `id=${crypto.randomUUID()}`;
      market.answer = ({ url = "", headers }, response) => {
        const answer = (status: number, body: object) =>
          void response.writeHead(status, JSON_TYPE).end(JSON.stringify(body));
        const once = crypto.randomUUID();
        if (url === "/me") return (unspent.add(once), answer(200, { id: "customer-7", name: "Ann", once }));
        if (url.startsWith("/sum")) {
          const isFresh = unspent.delete(String(headers["x-once"] ?? url.split("=")[1]));
          return isFresh ? answer(200, { id: "customer-7", sum: 7 }) : answer(403, {});
        }
        response.writeHead(200, { "Content-Type": "text/html", "Set-Cookie": cookie });
        response.end(`<script>fetch("/me").then((it) => it.json()).then(({ once }) => ${script})</script>`);
      };
      const [site, login] = [`https://${market.site}`, { Cookie: "id={{id}}" }];
      const customer = { select: "/id", equals: "{{customer}}" };
      const requests = [
        {
          url: `${site}/me`,
          headers: login,
          fields: { ...NAME, customer, once: { select: "/once", equals: "{{once}}" } },
        },
        {
          ...taking,
          url: site + taking.url,
          headers: { ...login, ...taking.headers },
          fields: { owner: customer, sum: { select: "/sum" } },
        },
      ];
      return (await apply(undefined, {}, market.sign({ login: `${site}/`, link: "customer", requests }))).flow;
    }

    for (const [place, taking, script] of [
      ["header", { url: "/sum", headers: { "X-Once": "{{once}}" } }, `fetch("/sum", { headers: { "X-Once": once } })`],
      ["query", { url: "/sum?once={{once}}", headers: {} }, `fetch("/sum?once=" + once)`],
    ] as const) {
      test(`a one-time token in a ${place} that the bank's page has spent is fetched anew`, async () => {
        await see(await applyWithSpentToken(taking, script), REVIEW);
      });
    }

    test("known_issue: a POST with a one-time token can be proved", async () => {
      const taking = { url: "/sum?once={{once}}", method: "POST", repeatable: true };
      const flow = await applyWithSpentToken(taking, `fetch("/sum?once=" + once, { method: "POST" })`);
      const posts = () => market.visits.filter(({ method }) => method === "POST").map(({ url }) => url);
      await until("the extension's POST", () => posts().length > 1);
      const isProved = async () => {
        assert.notEqual(posts()[1], posts()[0], "the POST has a fresh token");
        await see(flow, REVIEW);
      };
      await assert.rejects(isProved, /the POST has a fresh token/);
    });

    for (const [body, isKnown] of [
      ["a=1", true],
      ["a=1&", false],
    ] as const) {
      test(`${isKnown ? "" : "known_issue: "}the bank's own form ${body} is known as the template's`, async () => {
        const headers = { "Content-Type": "application/x-www-form-urlencoded", Authorization: "Bearer {{token}}" };
        const post = JSON.stringify({ method: "POST", headers, body }).replace("{{token}}", crypto.randomUUID());
        const page = `<p><script>fetch("/me", ${post}).then(() => document.body.append("Sent"))</script>`;
        market.answer = ({ url }, response) => {
          if (url === "/me") response.writeHead(200, JSON_TYPE).end('{"name":"Ann"}');
          else response.writeHead(200, { "Content-Type": "text/html" }).end(page);
        };
        const login = `https://${market.site}/`;
        const requests = [{ url: `${login}me`, method: "POST", repeatable: true, headers, body, fields: NAME }];
        const { flow, bank } = await apply(undefined, {}, market.sign({ login, requests }));
        if (isKnown) return void (await see(flow, REVIEW));
        await see(bank, "Sent");
        await press(flow, "I've logged in");
        // Expected to fail, and only in this way.
        await fails(flow, "At your bank", "Your accounts haven't appeared yet");
      });
    }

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
        { url: `https://${market.site}/me`, headers: { Authorization: "Bearer {{token}}" }, fields: NAME },
      ];
      const { flow, bank } = await apply(undefined, {}, market.sign({ login: `https://${market.site}/`, requests }));
      await press(bank, "Log in");
      await see(flow, REVIEW);
    });

    test("a cookie that is set before the login costs no session, and a changed site is named", async () => {
      let page = "<form>Log in</form>";
      market.answer = (_, response) =>
        void response.writeHead(200, { "Content-Type": "text/html", "Set-Cookie": "id=0123456789abcdef" }).end(page);
      const login = `https://${market.site}/`;
      const requests = [{ url: login, headers: { Cookie: "id={{id}}" }, fields: { name: { select: "#name" } } }];
      const { flow, bank } = await apply(undefined, market.atOneNotary, market.sign({ login, requests }));
      await until("the extension's ordinary request", () => market.visits.filter(({ url }) => url === "/").length > 1);
      page = "<!doctype html><p id=holder>Ann</p>";
      // Firefox's driver can miss the end of a navigation, so this waits for the new page's words.
      await bank.evaluate(() => void setTimeout(() => location.reload()));
      await until("the changed page", async () => (await textOf(bank)) === "Ann");
      await press(flow, "I've logged in");
      await fails(flow, THEIRS, "The details couldn't be read from harbor.test");
      assert.equal(market.visits.filter(({ headers }) => headers.connection === "close").length, 1);
      page = "<!doctype html><p id=name>Ann</p>";
      await recovers(flow);
    });
  });
}
