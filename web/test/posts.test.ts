// Banks that read by POST, and pay by it too. Some refuse an id or a token that they have seen. See docs/spec/posts.md.

import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { createSecureServer } from "node:http2";
import { createServer } from "node:https";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";

import { verify } from "blindnotary";

import { BRANDS, Browser, look, press, see } from "./browser.js";
import {
  approve,
  BANK,
  begin,
  decide,
  FLOW,
  LOAN,
  Market,
  NAME_PAGE,
  request,
  startRelay,
  useBrowser,
} from "./market.js";
import { type Demo, listen, startDemo, stopAll, until } from "./stage.js";

let demo: Demo;
let market: Market;
let extension: string;
let site: string;

before(async () => {
  demo = await startDemo();
  market = await Market.start(demo);
  extension = market.makeExtension("own", { banks: ["harbor.test"] });
  site = `https://${market.site}`;
});

after(stopAll);

type Guard = "id" | "token";

/** The login leads to `landing`. Only `/home` has the token, and posts for the name. Returns each POST's status. */
function serveBank(guard: Guard, landing: string): number[] {
  const [login, seen, statuses] = [crypto.randomUUID(), new Set<unknown>(), [] as number[]];
  let token = crypto.randomUUID();
  market.answer = ({ url, method, headers }, response) => {
    const send = (status: number, body: string, type = "text/html", more = {}) =>
      void response.writeHead(status, { "Content-Type": type, "Cache-Control": "no-store", ...more }).end(body);
    if (url === "/" && method !== "POST") return send(200, "<form method=post><button>Log in</button></form>");
    if (url === "/") return send(303, "", "text/html", { "Set-Cookie": `sid=${login}; Secure`, Location: landing });
    if (headers.cookie !== `sid=${login}`) return send(303, "", "text/html", { Location: "/" });
    if (url === "/home") {
      const sent = `{"Content-Type": "application/json", "X-Csrf-Token": "${token}", "X-Id": crypto.randomUUID()}`;
      return send(200, `<script>fetch("/accounts", {method: "POST", body: "{}", headers: ${sent}})</script>`);
    }
    if (url !== "/accounts") return send(200, "<p>Welcome");
    const isFresh = headers["x-csrf-token"] === token && (guard !== "id" || !seen.has(headers["x-id"]));
    const status = isFresh && headers["user-agent"]?.startsWith("Mozilla") ? 200 : 403;
    seen.add(headers["x-id"]);
    if (guard === "token") token = crypto.randomUUID();
    statuses.push(status);
    send(status, '{"name":"Ann"}', "application/json");
  };
  return statuses;
}

function templateWith(keys: object): string {
  const headers = {
    "User-Agent": "{{agent}}",
    "Content-Type": "application/json",
    Cookie: "sid={{sid}}",
    "X-Csrf-Token": "{{token}}",
    "X-Id": "{{id}}",
  };
  const post = { method: "POST", url: `${site}/accounts`, body: "{}", repeatable: true, no_uploads: true, headers };
  return market.sign({ login: `${site}/`, requests: [{ ...post, ...NAME_PAGE, ...keys }] });
}

/** A bank whose one address both reads and pays, and that acts once on each id. Returns the bodies that it acted on. */
function servePayingBank(): string[] {
  const [ids, acted] = [new Set<unknown>(), [] as string[]];
  market.answer = (request, response) => {
    if (request.url === "/do") {
      const id = request.headers["x-request-id"];
      return void text(request).then((body) => {
        if (!id || !ids.has(id)) acted.push(body);
        ids.add(id);
        response.writeHead(200, { "Content-Type": "application/json" }).end('{"name":"Ann"}');
      });
    }
    if (request.url === "/") response.setHeader("Set-Cookie", `sid=${crypto.randomUUID()}; Secure`);
    response.setHeader("Content-Type", "text/html").end(`<script>
      const send = (op, to) => fetch("/do", { method: "POST", body: JSON.stringify({ op, to }),
        headers: { "Content-Type": "application/json", "X-Request-Id": crypto.randomUUID() } });
    </script>
    <button onclick="send('pay', 'Landlord')">Pay rent</button><button onclick="send('show', 'Ann')">Balance</button>`);
  };
  return acted;
}

/** It fits whatever that bank's page posts, and drops the id. */
function fittingAny(notaries: number): string {
  const headers = { "Content-Type": "application/json", Cookie: "sid={{sid}}" };
  const body = '{"op":"{{view}}","to":"{{account}}"}';
  const post = { method: "POST", url: `${site}/do`, body, repeatable: true, no_uploads: true, headers };
  return market.sign({ login: `${site}/`, notaries, requests: [{ ...post, ...NAME_PAGE }] });
}

for (const brand of BRANDS) {
  describe(brand, () => {
    let browser: Browser;
    useBrowser(
      async () => (browser = await Browser.launch(brand, demo, join(extension, brand))),
      () => market,
    );

    async function logIn(template: string, consent: RegExp) {
      const { answer } = await request(browser, market.origin, await market.ask(template));
      const flow = await browser.tab(FLOW);
      await see(flow, consent);
      await look(flow, `${brand}-consent-to-posts`);
      await press(flow, "Agree and log in");
      return { flow, answer, bank: await browser.tab(BANK) };
    }

    async function isProved(template: string, consent: RegExp, ready?: () => Promise<unknown>): Promise<void> {
      const { flow, answer, bank } = await logIn(template, consent);
      await ready?.();
      await press(bank, "Log in");
      await approve(flow, `POST ${site}/accounts`);
      await decide(flow, "Share");
      const expected = { trust: demo.read("trust.json"), cacert: demo.read("ca.pem"), template, bind: LOAN };
      assert.deepEqual((await verify((await answer()).proof!, expected)).fields, { name: "Ann" });
    }

    for (const [notaries, often] of [
      [1, "perhaps several times"],
      [2, "at least 2 more times"],
    ] as const) {
      test(`a payment that fits a template for ${notaries} of the notaries is shown, and made once`, async () => {
        const [acted, payment] = [servePayingBank(), '{"op":"pay","to":"Landlord"}'];
        const { flow, answer, bank } = await logIn(fittingAny(notaries), /Make no payment/);
        await press(bank, "Pay rent");
        await see(flow, payment);
        await see(flow, often);
        await look(flow, `${brand}-approval-of-a-post`);
        await press(flow, "Send it again");
        await press(flow, "Don't send it");
        assert.deepEqual([(await answer()).proof, acted], [undefined, [payment]]);
      });

      test(`a read by that template for ${notaries} is asked about once, and proved`, async () => {
        const [acted, read] = [servePayingBank(), '{"op":"show","to":"Ann"}'];
        const { flow, answer, bank } = await logIn(fittingAny(notaries), /Make no payment/);
        await press(bank, "Balance");
        await see(flow, read);
        assert.deepEqual(acted, [read]);
        await approve(flow, read);
        await decide(flow, "Share");
        assert.ok((await answer()).proof);
        assert.deepEqual(acted, Array<string>(1 + notaries).fill(read));
      });
    }

    test("a POST gets a new id", async () => {
      const statuses = serveBank("id", "/home");
      await isProved(templateWith({ renew: { id: "uuid" } }), /Make no payment/);
      assert.deepEqual(statuses, [200, 200]);
    });

    test("the page that posts is opened after the login, and a GET renews its token", async () => {
      const statuses = serveBank("token", "/welcome");
      const template = templateWith({
        visit: { url: `${site}/home`, hint: "Wait for your balance." },
        renew: { token: { url: `${site}/home`, after: '"X-Csrf-Token": "' } },
      });
      const refused = () => until("a probe before the login", () => market.visits.some(({ url }) => url === "/home"));
      await isProved(template, /may open https:.*\/home.*Wait for your balance/, refused);
      assert.deepEqual(statuses, [200, 200]);
    });

    for (const [lack, serve] of Object.entries({
      "HTTP/2": (keys: object) => createSecureServer(keys),
      ChaCha20: (keys: object) =>
        createServer({ ...keys, ciphers: "TLS_CHACHA20_POLY1305_SHA256", minVersion: "TLSv1.3" }),
    })) {
      test(`a bank that has only ${lack} is reported`, async () => {
        const server = serve({ cert: demo.read("bank/chain.pem"), key: demo.read("bank/key.pem") });
        const headers = { "Set-Cookie": `sid=${crypto.randomUUID()}`, "Content-Type": "application/json" };
        server.on("request", (_: unknown, response: ServerResponse) => {
          response.writeHead(200, headers).end('{"name":"Ann"}');
        });
        const host = `harbor.test:${await listen(server)}`;
        const me = { url: `https://${host}/me`, headers: { Cookie: "sid={{sid}}" }, ...NAME_PAGE };
        const template = market.sign({ login: `https://${host}/`, requests: [me] });
        const ask = await market.ask(template, { relays: [await startRelay(demo, [host])] });
        const { flow, answer } = await begin(browser, market.origin, ask);
        await see(flow, "This check doesn't work with harbor.test");
        await press(flow, "Tell Ledgerlight");
        assert.equal((await answer()).report?.failure, "unsupported_bank");
      });
    }

    test("without `renew`, the bank's refusal is reported", async () => {
      const statuses = serveBank("token", "/home");
      const { flow, answer, bank } = await logIn(templateWith({}), /password or your login\./);
      await press(bank, "Log in");
      await approve(flow, `POST ${site}/accounts`);
      await press(flow, "Tell Ledgerlight");
      assert.deepEqual([(await answer()).report?.failure, statuses], ["turned_away", [200, 403]]);
    });
  });
}
