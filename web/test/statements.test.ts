// Transactions and statements through the extension, and what the example's officer sees of them.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";

import { type Table, verify } from "blindnotary";

import { filled } from "../../examples/ledgerlight/src/period.js";
import { Browser, logIn, look, press, see, textsOf, type } from "./browser.js";
import { BANK, begin, decide, FLOW, LOAN, Market, proved, REVIEW } from "./market.js";
import { type Demo, startDemo, stopAll } from "./stage.js";

let demo: Demo;
let market: Market;
let browser: Browser;

before(async () => {
  demo = await startDemo();
  market = await Market.start(demo);
  browser = await Browser.launch("chromium", demo, `${market.makeExtension("statements")}/chromium`);
});
afterEach(() => browser.reset());
after(async () => {
  await browser.driver.close();
  await stopAll();
  assert.deepEqual(browser.errors, []);
});

function asOfficer(): Record<string, string> {
  return { Authorization: `Basic ${btoa(`officer:${demo.officer_password}`)}` };
}

/** Applies with one consent and one login, and resolves with the officer's page of the statements. */
async function apply(bank: string, [user, applicant]: [string, string], asked: RegExp, shown: RegExp) {
  const ledgerlight = await browser.open(demo.marketplace);
  await type(ledgerlight, "select", bank);
  await type(ledgerlight, "input", applicant);
  await press(ledgerlight, "Confirm with my bank");
  const flow = await browser.tab(FLOW);
  await see(flow, asked);
  await press(flow, "Agree and log in");
  await logIn(await browser.tab(BANK), user);
  const review = await see(flow, REVIEW);
  assert.match(review, shown);
  // Share would wait for a tick.
  assert.doesNotMatch(review, /Check these codes/);
  await look(flow, `statements-review-${user}`);
  await decide(flow, "Share");
  await see(ledgerlight, /approved/i);

  const office = await browser.open("about:blank");
  await office.setExtraHTTPHeaders(asOfficer());
  await office.goto(`${demo.marketplace}/officer`);
  await office.goto(await office.$eval("a[href$='/statements']", ({ href }) => href));
  assert.equal((await fetch(office.url())).status, 401);
  await see(office, `Statements of ${applicant}`);
  return office;
}

test("the officer gets 2,000 transactions from 20 pages, proved whole", async () => {
  const whole = /2000 transactions from \S+ to \S+\. The list is proved whole/;
  const office = await apply("2", ["ann", "Ann Archer"], /Every transaction from \S+ to \S+, with nothing/, whole);
  await see(office, whole);
  assert.ok((await textsOf(office, "p.card")).length > 0, "the report's cautions stand above the table");
  const rows = await textsOf(office, "tbody tr");
  assert.equal(rows.length, 2000);
  assert.ok(rows.some((row) => /NSF RETURNED ITEM FEE\s+-35\.00/.test(row)));
});

test("the officer gets twelve statements, with a name and a balance from a page that shares no id with them", async () => {
  const office = await apply("3", ["carla", "Carla Núñez"], /Up to 12 whole documents/, /Monthly statement, page 12/);
  const links = await office.$$eval("article a", (all) => all.map(({ href }) => href));
  const files = await Promise.all(links.map(async (link) => (await fetch(link, { headers: asOfficer() })).text()));
  assert.equal(new Set(files).size, 12);
  const last = await fetch(links[11]!, { headers: asOfficer() });
  assert.match(last.headers.get("Content-Disposition")!, /-12\.pdf"$/);
  for (const file of files) assert.match(file, /^%PDF-[^]*Carla Núñez, account/);
});

test("the borrower chooses the account, whose compressed transactions the review shows", async () => {
  const text = demo.read("harbor-transactions.json").replace('"5000"', '"10"').replace('"pages": 20', '"pages": 4');
  const draft = JSON.parse(text.replace("&page=", "&gzip=true&framing=chunked&page=")) as object;
  const template = await filled({
    template: market.sign({ ...draft, signature: undefined }),
    opened: new Date().toISOString(),
  });
  const { flow, answer } = await begin(browser, market.origin, await market.ask(template), "eve");
  assert.match(await see(flow, /Account 1 \(chosen\)[^]*9000\.00[^]*Account 2[^]*15\.00/), /first 5 of 300/);
  await look(flow, "statements-accounts");
  await proved(flow);
  await press(flow, "Use account 2");
  await see(flow, "Account 2 (chosen)");
  await decide(flow, "Share");

  const { proof } = await answer();
  const report = await verify(proof!, {
    trust: demo.read("trust.json"),
    cacert: demo.read("ca.pem"),
    template,
    bind: LOAN,
  });
  const [{ whole, account, rows }] = report.tables as [Table];
  assert.deepEqual([report.valid, whole, account?.slice(-2), rows.length], [true, true, "-2", 300]);
  assert.doesNotMatch(JSON.stringify(report), /"9000\.00"/);
});
