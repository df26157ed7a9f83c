// The example's shares of attempts at each bank, and its alarm.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { after, before, test } from "node:test";

import type { Alarm } from "../../examples/ledgerlight/src/alarms.js";
import { type Kind, sharesOf } from "../../examples/ledgerlight/src/shares.js";
import { type Application, NOT_VALID, Store } from "../../examples/ledgerlight/src/store.js";
import { Customer, Ledgerlight } from "./customer.js";
import { type Demo, startDemo, stopAll } from "./stage.js";

const HOUR_MS = 3600_000;
const NOW_MS = Date.UTC(2027, 0, 10);
const APPROVAL = { outcome: "approved" as const, reason: "", holder: "Ann", facts: [], server: "", sessions: [] };

let demo: Demo;
before(async () => (demo = await startDemo()));
after(stopAll);

/** So many customers' applications, each of which ended in this way so many hours ago. */
function ended(count: number, kind: Kind, hoursAgo: number, more: Partial<Application> = {}): Application[] {
  const at = new Date(NOW_MS - hoursAgo * HOUR_MS).toISOString();
  const ends: Record<Kind, Partial<Application>> = {
    valid: { decision: { ...APPROVAL, at } },
    changed: { change: { arrived: at } },
    failed: { report: { failure: "turned_away", at } },
    silent: {},
  };
  return Array.from({ length: count }, () => {
    const id = crypto.randomUUID();
    return { reference: id, customer: id, applicant: "Ann", template: "", opened: at, ...ends[kind], ...more };
  });
}

function shifts(...groups: Application[][]): string[] {
  return sharesOf(groups.flat(), NOW_MS).shifts.map(({ kind, span }) => `${kind} ${span}`);
}

test("a rise of each kind raises an alarm, and a bank's usual failures don't", () => {
  for (const kind of ["changed", "failed", "silent"] as const) {
    const week = [...ended(190, "valid", 50), ...ended(10, kind, 50)];
    assert.deepEqual(shifts(week, ended(6, kind, 0.5)), [`${kind} hour`]);
    assert.deepEqual(shifts(week, ended(6, kind, 9)), [`${kind} day`]);
    assert.deepEqual(shifts(week, ended(2, kind, 0.5)), []);
    assert.deepEqual(shifts(week, ended(200, kind, 60), ended(30, kind, 0.5), ended(30, "valid", 0.5)), []);
    assert.deepEqual(shifts(ended(30, kind, 0.5)), []);
  }
});

test("one customer, an ask that still works, and a small rise at a large bank raise none", () => {
  const week = ended(5000, "valid", 50);
  assert.deepEqual(shifts(week, ended(30, "failed", 0.5, { customer: "one" }), ended(20, "valid", 0.5)), []);
  assert.deepEqual(shifts(week, ended(30, "silent", 0.2)), []);
  assert.deepEqual(shifts(week, ended(30, "failed", 0.5), ended(970, "valid", 0.5)), []);
});

test("a proof that no amendment can mend isn't counted as valid, whatever the officer decides", () => {
  const decision = { ...APPROVAL, referral: NOT_VALID, at: new Date(NOW_MS).toISOString() };
  const { hour } = sharesOf([...ended(1, "valid", 0, { decision }), ...ended(2, "valid", 0)], NOW_MS);
  assert.deepEqual(hour, { valid: 2, changed: 1, failed: 0, silent: 0, all: 3 });
});

test("real proofs and reports show in the officer's table, and reach the pager", async () => {
  const row = async (site: Ledgerlight, file: string) => {
    const cards = (await (await site.asOfficer("/shares", "GET")).text()).split("<article");
    const text = cards.find((card) => card.includes(file))!.replace(/(<[^>]*>|\s)+/g, " ");
    return /Last hour (.*) Last day/.exec(text)![1];
  };
  const site = await Ledgerlight.start(demo);
  const bank = site.site.banks[0]!;
  const past = new Store(site.site.settings.data, () => site.nowMs - 50 * HOUR_MS);
  for (let n = 0; n < 60; n++) past.decide(past.open(`c${n}`, "Zed", bank.template), { ...APPROVAL, holder: "Zed" });
  site.restart();
  await new Customer(site).apply("Ann Archer", "ann");
  assert.equal((await site.asOfficer("/alarms", "GET")).status, 200);

  for (let n = 0; n < 4; n++) {
    const customer = new Customer(site);
    const report = { template: bank.hash, failure: "turned_away" };
    await customer.call(`/applications/${await customer.open("Bob Barnes")}/report`, report);
  }
  assert.equal(await row(site, "harbor-app.json"), "20% 0% 80% 0% 5");
  assert.equal(await row(site, "harbor-classic.json"), "0");
  const answer = await site.asOfficer("/alarms", "GET");
  const { alarms } = (await answer.json()) as { alarms: Alarm[] };
  assert.deepEqual([answer.status, alarms.map(({ file, kind }) => [file, kind])], [503, [[bank.file, "failed"]]]);
  assert.match(await (await site.asOfficer("", "GET")).text(), /80% of attempts in the last hour, up from 0%/);
  for (const path of ["/shares", "/alarms"]) assert.equal((await site.asOfficer(path, "GET", "guess")).status, 401);

  writeFileSync(demo.file("old.json"), demo.read("harbor-app.json").replace('"visit":', '"phone":'));
  demo.run("template", "sign", "old.json", "--key", "template.key");
  const changed = await Ledgerlight.start(demo, { templates: ["old.json"] });
  await new Customer(changed).apply("Ann Archer", "ann");
  assert.equal(await row(changed, "old.json"), "0% 100% 0% 0% 1");
});
