// Several requests in one session, and the marker that ends a POST, from Chromium through a relay.

import assert from "node:assert/strict";
import { after, before, beforeEach, test } from "node:test";

import type * as Package from "blindnotary";
import { verify } from "blindnotary";
import type { Page } from "puppeteer-core";

import { Browser } from "./browser.js";
import { LOAN, Market, NAME } from "./market.js";
import { ENTRY, servePackage } from "./package-site.js";
import { approving, startDemo, stopAll } from "./stage.js";

const LOGIN = "0123456789abcdef0123456789";

let market: Market;
let browser: Browser;
let page: Page;
let fleet: Package.FleetOptions;
let lender: { trust: string; cacert: string };

before(async () => {
  const demo = await startDemo();
  market = await Market.start(demo);
  browser = await Browser.launch("chromium", demo);
  page = await browser.open(await servePackage());
  lender = { trust: demo.read("trust.json"), cacert: demo.read("ca.pem") };
  fleet = { config: demo.read("client.toml"), ...demo.atOneNotary, relay: market.relay.url, cacert: lender.cacert };
  // This bank ignores `Connection: close`.
  market.answer = ({ url }, response) => {
    response.setHeaders(new Headers({ "Content-Type": "application/json", Connection: "keep-alive" }));
    response.end(JSON.stringify({ id: "customer-70001", ...(url === "/me" ? { name: "Ann" } : { sum: 7 }) }));
  };
});

beforeEach(() => market.reset());

after(async () => {
  // A fleet that outlived a failed start would keep this process from ending.
  try {
    await browser.driver.close();
  } finally {
    await stopAll();
  }
});

/** Calls a function of the package in the browser, and resolves with its proof. */
async function proofOf(name: "prove" | "proveTemplate", ...given: unknown[]): Promise<Uint8Array> {
  const call = `import("${ENTRY}").then((it) => it.${name}(...${JSON.stringify(given)}))`;
  return Buffer.from((await page.evaluate(`${call}.then(({ proof }) => proof.toBase64())`)) as string, "base64");
}

/** The requests on each connection that carried the login. */
function connections(): string[][] {
  const sockets = new Set(market.visits.filter(({ headers }) => headers.cookie).map(({ socket }) => socket));
  return [...sockets].map((one) =>
    market.visits.filter(({ socket }) => socket === one).map(({ method, url }) => `${method} ${url}`),
  );
}

test("a dependent request shares the session, after a lookup over an ordinary connection", async () => {
  const [site, headers] = [`https://${market.site}`, { Cookie: "id={{id}}" }];
  const common = { headers, content_type: "application/json" };
  const requests = [
    { ...common, url: `${site}/me`, json: { id: "{customer}", name: "{name}" } },
    { ...common, url: `${site}/sums/{{customer}}`, refuses_others: true, json: { id: "{customer}", sum: "{sum}" } },
  ];
  const declared = {
    ...NAME,
    customer: { type: "id", pattern: "customer-[0-9]{5}" },
    sum: { type: "amount", like: "1234", show: true },
  };
  const template = market.sign({ link: "customer", requests, fields: declared });
  const allow = approving(template);
  const proof = await proofOf("proveTemplate", template, {
    ...fleet,
    bind: LOAN,
    allow,
    willReview: true,
    login: { vars: { id: LOGIN } },
  });
  const { fields, sessions } = await verify(proof, { ...lender, template, bind: LOAN });
  assert.deepEqual(fields, { name: "Ann", sum: "7" });
  assert.equal(sessions[0]!.session, sessions[1]!.session);
  assert.deepEqual(connections(), [["GET /me"], ["GET /me", "GET /sums/customer-70001", "HEAD /"]]);
});

test("a POST is sent once, with the marker behind it", async () => {
  const request = { url: `https://${market.site}/pay`, headers: { Cookie: `id=${LOGIN}` }, body: "month=12" };
  const shown = { reveal: ["/sum"], revealRequestBody: true, agree: ["layout"] };
  const proof = await proofOf("prove", request, { ...fleet, ...shown });
  const { fields } = await verify(proof, { ...lender, server: "harbor.test", inspect: true });
  assert.deepEqual([fields, connections()], [{ "/sum": "7" }, [["POST /pay", "HEAD /"]]]);
});
