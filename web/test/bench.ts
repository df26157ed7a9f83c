// Times the borrower's flow through the shaped link of the native benchmark. Each run has a new browser.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { loadavg } from "node:os";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { parseArgs } from "node:util";
import { setTimeout as sleep } from "node:timers/promises";

import { type Brand, Browser, byName, choose, delayLogin, logIn, press, see, type } from "./browser.js";
import { begin, LOAN, Market } from "./market.js";
import { start, startDemo, stopAll, until } from "./stage.js";

const { values: flags } = parseArgs({
  options: {
    runs: { type: "string", default: "5" },
    /** Mbit/s up and down, and the round trip in milliseconds. */
    link: { type: "string", default: "20/100/40" },
    browser: { type: "string", default: "chromium" },
    /** How long the borrower takes to log in. */
    "login-seconds": { type: "string", default: "8" },
    /** How long the bank takes to check the login, which is the handshakes' lead. Only Chromium can be given one. */
    lead: { type: "string", default: "1.5" },
    /** Runs only the cases whose names have this. */
    only: { type: "string", default: "" },
    /** Bytes in the account page of the last two cases. */
    page: { type: "string", default: "32768" },
  },
});
const brand = flags.browser as Brand;

const demo = await startDemo();
const market = await Market.start(demo);
const extension = join(market.makeExtension("bench"), brand);

// The notaries and the relay share the one link.
const shaper = start("examples/shape", flags.link, new URL(demo.relay).host, ...demo.notaries);
const [relay, ...notaries] = await shaper.next<string[]>();

const large = {
  url: new URL(`/api/accounts?size=${flags.page}`, demo.bank).href,
  headers: { Cookie: "session={{session}}" },
  content_type: "application/json",
  json: {
    name: "{holder}",
    branch: "{value}",
    transactions: "{skip}",
    accounts: [{ number: "{value}", type: "checking", currency: "USD", balance: "{balance}" }],
  },
  lists: { "/accounts": { take: "one" } },
};
const fields = { holder: { type: "name", show: true }, balance: { type: "amount", like: "1234.56", at_least: "5000" } };
const inHtml = {
  url: new URL(`/account?size=${flags.page}`, demo.bank).href,
  headers: large.headers,
  content_type: "text/html",
  outline: [
    '<!doctype html><html lang="en"><head>{skip}</head><body><header>{text}</header><main>',
    '<h1 id="name">{holder}</h1><p>{skip}</p><p>Checking, USD<br><b id="balance">{balance}</b></p><p>{skip}</p>',
    "<h2>Recent activity</h2><table>{skip}</table></main></body></html>",
  ],
};
const cases = {
  "single-page site, two requests": demo.read("harbor-app.json"),
  "plain HTML, one request": demo.read("harbor-classic.json"),
  [`${flags.page} bytes of JSON`]: market.sign({ login: demo.bank, requests: [large], fields }),
  [`${flags.page} bytes of HTML`]: market.sign({ login: demo.bank, requests: [inHtml], fields }),
};

const results = new Map<string, number[]>();

function record(name: string, value: number): void {
  results.set(name, [...(results.get(name) ?? []), value]);
}

function traffic(): Promise<{ up: number; down: number }> {
  shaper.child.stdin.write("\n");
  return shaper.next();
}

/** Notes when a page first says these words, by the page's own clock. */
const stopwatch = (words: string) => `new MutationObserver(() => {
  if (document.querySelector("main").textContent.includes(${JSON.stringify(words)})) window.shownAt ??= Date.now();
}).observe(document.body, { childList: true, subtree: true })`;

async function run(name: string, template: string, browser: Browser): Promise<void> {
  const before = await traffic();
  const signed = await market.ask(template, { notaries: notaries.map(byName), relays: [`ws://${relay}`] });
  const { flow, bank, answer } = await begin(browser, market.origin, signed);
  await flow.evaluate(stopwatch("has confirmed these details"));
  await sleep(Number(flags["login-seconds"]) * 1000);
  if (Number(flags.lead) > 0) await delayLogin(bank, Number(flags.lead) * 1000);
  await logIn(bank, "ann");
  const provedAt = await until("the proof", () =>
    flow.evaluate(() => performance.timeOrigin + performance.getEntriesByName("proved")[0]!.startTime),
  );
  const dataAt = await bank.evaluate(() => {
    const loads = [...performance.getEntriesByType("navigation"), ...performance.getEntriesByType("resource")];
    const data = (loads as PerformanceResourceTiming[]).find(({ name }) => name.includes("/account"))!;
    return performance.timeOrigin + data.responseEnd;
  });
  record(`${name}: bank's data to review, s`, (Number(await flow.evaluate("shownAt")) - dataAt) / 1000);
  record("  to the proof, s", (provedAt - dataAt) / 1000);
  await press(flow, "Share");
  const { proof } = await answer();
  assert.ok(proof);
  const after = await traffic();
  assert.ok(after.down - before.down > 1e6, "the session went round the shaped link");
  record("  up the link, MB", (after.up - before.up) / 1e6);
  record("  down the link, MB", (after.down - before.down) / 1e6);
  record("  proof, kB", proof.length / 1000);

  writeFileSync(demo.file("bench.proof"), proof);
  writeFileSync(demo.file("bench-template.json"), template);
  const lender = await browser.open(pathToFileURL(demo.file("lender.html")).href);
  await choose(lender, "#template", demo.file("bench-template.json"));
  await type(lender, "#bind", LOAN);
  await lender.evaluate(stopwatch("It has all that you asked for"));
  const chosenAt = Date.now();
  await choose(lender, "#proof", demo.file("bench.proof"));
  await see(lender, "It has all that you asked for");
  record("  lender's page, first check, s", (Number(await lender.evaluate("shownAt")) - chosenAt) / 1000);
  record("  load average", loadavg()[0]!);
}

console.log("".padEnd(58), ...["best", "median", "worst"].map((title) => title.padStart(8)));
try {
  for (const [name, template] of Object.entries(cases).filter(([name]) => name.includes(flags.only))) {
    for (let turn = 0; turn < Number(flags.runs); turn++) {
      const browser = await Browser.launch(brand, demo, extension);
      await run(name, template, browser).finally(() => browser.driver.close());
    }
    for (const [name, values] of results) {
      values.sort((a, b) => a - b);
      console.log(name.padEnd(58), ...[0, values.length >> 1, -1].map((at) => values.at(at)!.toFixed(2).padStart(8)));
    }
    results.clear();
  }
} finally {
  await stopAll();
}
