// The example's back end, for an application that goes from a phone's browser through the app and back.

import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { after, before, beforeEach, test } from "node:test";

import { Customer, Ledgerlight } from "./customer.js";
import { type Demo, startDemo, stopAll } from "./stage.js";

const QUARTER_HOUR_MS = 15 * 60_000;

let demo: Demo;
let site: Ledgerlight;

before(async () => (demo = await startDemo()));
beforeEach(async () => (site = await Ledgerlight.start(demo)));
after(stopAll);

async function linkOf(browser: Customer): Promise<string> {
  return (await browser.call<{ app: { page: string } }>("/detour", { applicant: "Ann Archer", bank: 0 })).app.page;
}

/** Ann logs in at her bank in her app, which gets a code for her browser. */
async function annsCode(link: string): Promise<string> {
  const app = new Customer(site);
  const { reference } = await app.call<{ reference: string }>(`${link}/ask`, {});
  const held = await app.send(`${link}/proof`, await app.prove(reference, "ann"));
  return ((await held.json()) as { page: string }).page.replace("/#back=", "");
}

async function comeBack(browser: Customer, code: unknown): Promise<string> {
  return (await browser.call<{ card: string }>("/detour/back", { code })).card;
}

const heldProofs = () => readdirSync(site.site.settings.data).filter((name) => name.endsWith(".held")).length;

test("a proof from the app decides the loan once its code is back in the browser that applied", async () => {
  const browser = new Customer(site);
  const link = await linkOf(browser);
  const code = await annsCode(link);
  site.restart();
  assert.equal(await browser.card(), "");
  assert.equal(await comeBack(browser, code), "approved");
  assert.equal(await browser.card(), "approved");
  assert.equal((await browser.send(`${link}/ask`, "{}")).status, 403);
  assert.equal(heldProofs(), 0);
});

test("a link that a fraudster forwards backs no loan, though the victim passes her code on", async () => {
  const [fraudster, victim] = [new Customer(site), new Customer(site)];
  const link = await linkOf(fraudster);
  const views = async () => Promise.all(["/outcome", link].map(async (it) => (await fraudster.send(it)).text()));
  const earlier = await views();
  const code = await annsCode(link);
  assert.deepEqual(await views(), earlier);
  for (const guess of [undefined, "", link.split("/")[2]]) assert.equal(await comeBack(fraudster, guess), "again");
  assert.equal(await comeBack(victim, code), "other_browser");
  assert.equal(await comeBack(fraudster, code), "again");
  assert.deepEqual([await fraudster.card(), await victim.card(), heldProofs()], ["", "", 0]);
});

test("a link and a code each last a quarter of an hour, and nothing but a proof is held", async () => {
  const browser = new Customer(site);
  const link = await linkOf(browser);
  assert.equal((await browser.send(`${link}/proof`, "no proof")).status, 422);
  const code = await annsCode(link);
  site.nowMs += QUARTER_HOUR_MS;
  assert.equal((await browser.send(`${link}/ask`, "{}")).status, 403);
  assert.deepEqual([await comeBack(browser, code), heldProofs()], ["again", 0]);
});

test("a code that took time to come may have been passed on by hand, so an officer decides", async () => {
  const browser = new Customer(site);
  const code = await annsCode(await linkOf(browser));
  site.nowMs += 21_000;
  assert.equal(await comeBack(browser, code), "referred");
});

test("a second press keeps the link and its proof, and another name ends both", async () => {
  const browser = new Customer(site);
  const link = await linkOf(browser);
  const code = await annsCode(link);
  assert.deepEqual([await linkOf(browser), heldProofs()], [link, 1]);
  await browser.open("Ann B. Archer");
  assert.deepEqual([heldProofs(), await comeBack(browser, code)], [0, "again"]);
  assert.equal((await browser.send(`${link}/ask`, "{}")).status, 403);
});
