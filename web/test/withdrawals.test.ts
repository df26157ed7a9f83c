// What the example does when an officer accepts and withdraws changes of a bank's page.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, beforeEach, test } from "node:test";

import { foreign } from "../../examples/ledgerlight/src/pages.js";
import { Customer, Ledgerlight } from "./customer.js";
import { type Demo, startDemo, stopAll, until } from "./stage.js";

const IGNORE = "--ignore=/requests/0/json=visit:{value}";

let demo: Demo;
let site: Ledgerlight;

before(async () => {
  demo = await startDemo();
  writeFileSync(demo.file("old.json"), demo.read("harbor-app.json").replace('"visit":', '"phone":'));
  demo.run("template", "sign", "old.json", "--key", "template.key");
});
beforeEach(async () => {
  rmSync(demo.file("old"), { recursive: true, force: true });
  mkdirSync(demo.file("old"));
  site = await Ledgerlight.start(demo, { templates: ["old.json"] });
});
after(stopAll);

async function office(): Promise<string> {
  return (await site.asOfficer("", "GET")).text();
}

/** Where the page's first button of this kind posts to. */
async function button(kind: "accept" | "withdraw" | "approved"): Promise<string> {
  return new RegExp(`action="/officer([^"]*/${kind}[^"]*)"`).exec(await office())![1]!;
}

async function press(action: string): Promise<string> {
  const response = await site.asOfficer(action, "POST");
  assert.ok(response.redirected, "a reload would press again");
  return response.text();
}

test("a withdrawal outlasts an old page's Accept, undoes a referral, and marks a loan", async () => {
  const [ann, carla] = [new Customer(site), new Customer(site)];
  const loan = await ann.apply("Ann Archer", "ann");
  const accept = await button("accept");
  for (const notice of await Promise.all([press(accept), press(accept)])) assert.match(notice, /Decided: 1\./);
  const referral = await carla.apply("Carla B. Nunez", "carla");
  assert.equal(referral.outcome, "referred");
  const approve = await button("approved");

  assert.match(await press(await button("withdraw")), /Still waiting: 1\..*no longer hold: 1\./);
  site.restart();
  assert.match(await press(accept), /Nothing was accepted/);
  assert.match(await press(approve), /Nothing was decided/);
  assert.deepEqual([await ann.card(), await carla.card()], ["approved", "changed"]);
  assert.match(await site.officersCard(loan.reference), /without a valid proof[^]*No longer accepted: Page 1 has/);
  assert.doesNotMatch(await office(), /Accepted: /);

  assert.match(await press(await button("accept")), /Decided: 1\./);
  assert.doesNotMatch(await office(), /without a valid proof/);
  await press(approve);
  assert.equal(await carla.card(), "approved");
});

test("a referral can't be approved once its author's amendment is gone", async () => {
  demo.run("template", "amend", "old.json", IGNORE, "--key=template.key", "-oold/visit.json");
  const ann = new Customer(site);
  assert.equal((await ann.apply("Ann B. Archer", "ann")).outcome, "referred");
  const approve = await button("approved");
  rmSync(demo.file("old/visit.json"));
  assert.match(await press(approve), /Nothing was decided/);
  assert.equal(await ann.card(), "changed");
});

test("one holder counts once, and an officer can save a waiting proof or decline it", async () => {
  const first = new Customer(site);
  const { reference } = await first.apply("Ann Archer", "ann");
  await new Customer(site).apply("Bob Barnes", "ann");
  assert.match(await site.officersCard(reference), /waiting proofs have it: 1\./);
  const saved = Buffer.from(await (await site.asOfficer(`/${reference}/proof`, "GET")).arrayBuffer());
  assert.deepEqual(saved, readFileSync(join(site.site.settings.data, `${reference}.proof`)));
  await press(`/${reference}/declined`);
  assert.equal(await first.card(), "declined_by_officer");
  await press(await button("accept"));
  assert.equal(await first.card(), "declined_by_officer");
});

test("a restart finishes a press, and a replaced template's changes can still be withdrawn", async () => {
  const ann = new Customer(site);
  const { reference } = await ann.apply("Ann Archer", "ann");
  const { data } = site.site.settings;
  const file = join(data, `${reference}.json`);
  const waiting = readFileSync(file);
  await press(await button("accept"));
  // This is what a kill leaves, just after the amendment is stored.
  writeFileSync(file, waiting);
  site = await Ledgerlight.start(demo, { templates: ["harbor-app.json"], data });
  await until("the decision", async () => /Approved/.test(await site.officersCard(reference)));
  assert.match(await site.officersCard("No longer offered"), /Accepted changes: 1/);
  assert.match(await press(await button("withdraw")), /no longer hold: 1\./);
});

test("other work goes on while the waiting proofs are verified", async () => {
  const both = [
    await new Customer(site).apply("Ann Archer", "ann"),
    await new Customer(site).apply("Carla Nunez", "carla"),
  ];
  const accept = await button("accept");
  const stored = (reference: string) => readFileSync(join(site.site.settings.data, `${reference}.json`), "utf8");
  const seen = new Set<number>();
  const timer = setInterval(() => seen.add(both.filter((it) => stored(it.reference).includes("approved")).length), 1);
  await press(accept).finally(() => clearInterval(timer));
  assert.ok(seen.has(1), "nothing else ran between the two proofs");
});

test("an invisible character in a bank's text is marked", async () => {
  assert.equal(String(await foreign("a\u202e<b")), "<bdi>a<mark>U+202E</mark>&lt;b</bdi>");
});
