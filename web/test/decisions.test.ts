// How the example decides, and keeps its decisions. These borrowers prove with the package, and need no browser.

import assert from "node:assert/strict";
import fs from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { relative } from "node:path";
import { after, before, test } from "node:test";

import { proveTemplate } from "blindnotary";

import { compareNames, mayBeOnePerson } from "../../examples/ledgerlight/src/names.js";
import { officerPage } from "../../examples/ledgerlight/src/pages.js";
import { Store } from "../../examples/ledgerlight/src/store.js";
import { Harbor } from "./harbor.js";
import { type Demo, startDemo, stopAll } from "./stage.js";

const OTHER_LOAN = /Someone of this name has a loan/;

let demo: Demo;

before(async () => (demo = await startDemo()));
after(stopAll);

class Customer {
  readonly #headers = { Cookie: `customer=${crypto.randomUUID()}` };

  #send(path: string, body?: BodyInit): Promise<Response> {
    return fetch(demo.marketplace + path, { method: body ? "POST" : "GET", body, headers: this.#headers });
  }

  async open(applicant: string, bank = 0): Promise<string> {
    const opened = await this.#send("/applications", JSON.stringify({ applicant, bank }));
    return ((await opened.json()) as { reference: string }).reference;
  }

  /** Applies with the login of `user`. */
  async apply(applicant: string, user: string): Promise<{ reference: string; outcome: string }> {
    const reference = await this.open(applicant);
    const { proof } = await proveTemplate(demo.read("harbor-app.json"), {
      willReview: true,
      config: demo.read("client.toml"),
      cacert: demo.read("ca.pem"),
      resolve: { [`api.harbor.test:${demo.port}`]: "127.0.0.1" },
      bind: reference,
      allow: ["harbor.test", "reads"],
      login: { vars: { token: (await new Harbor(demo).session(user)).token } },
    });
    const decided = await this.#send(`/applications/${reference}/proof`, proof);
    return { reference, outcome: ((await decided.json()) as { outcome: string }).outcome };
  }

  /** The card that the page shows after a reload. */
  async card(): Promise<string | undefined> {
    return /data-decided="(\w*)"/.exec(await (await this.#send("/")).text())?.[1];
  }
}

function asOfficer(path: string, method: string): Promise<Response> {
  const headers = { Authorization: `Basic ${btoa(`officer:${demo.officer_password}`)}`, Origin: demo.marketplace };
  return fetch(`${demo.marketplace}/officer${path}`, { method, headers });
}

async function officersCard(reference: string): Promise<string> {
  return (await (await asOfficer("", "GET")).text()).split("<article").find((card) => card.includes(reference))!;
}

test("a decision shows after a reload, though a later application was abandoned", async () => {
  for (const [applicant, card] of [
    ["Bob Barnes", "declined"],
    ["Eve E. Evans", "declined_by_officer"],
  ] as const) {
    const customer = new Customer();
    await customer.open(applicant, 0);
    await customer.open(applicant, 1);
    assert.equal(await customer.card(), "");
    const { reference, outcome } = await customer.apply(applicant, card === "declined" ? "ann" : "eve");
    if (outcome === "referred") await asOfficer(`/${reference}/declined`, "POST");
    assert.equal(await customer.card(), card);
  }
});

test("only an officer undoes an officer's decline, and a mistyped name costs nothing", async (t) => {
  // The other tests give loans to these holders.
  const shared = demo;
  t.after(() => (demo = shared));
  demo = await startDemo();
  const customer = new Customer();
  await asOfficer(`/${(await customer.apply("Ann B. Archer", "ann")).reference}/declined`, "POST");
  for (const again of [customer, new Customer()]) {
    const { reference, outcome } = await again.apply("Ann Archer", "ann");
    assert.equal(outcome, "referred");
    assert.match(await officersCard(reference), /A loan officer has declined someone of this name/);
  }
  const carla = new Customer();
  assert.equal((await carla.apply("Bob Barnes", "carla")).outcome, "declined");
  assert.equal((await carla.apply("Carla Nunez", "carla")).outcome, "approved");
});

test("the officer is told of the holder's other loan, whichever came first and however the name was typed", async () => {
  const first = await new Customer().apply("Ann B. Archer", "ann");
  assert.doesNotMatch(await officersCard(first.reference), OTHER_LOAN);
  const later = [await new Customer().apply("AnnArcher", "ann"), await new Customer().apply("Ann Archer", "ann")];
  for (const { reference, outcome } of [first, ...later]) {
    assert.equal(outcome, "referred");
    assert.match(await officersCard(reference), OTHER_LOAN);
  }
  assert.equal((await new Customer().apply("Carla Nunez", "carla")).outcome, "approved");
});

test("the officer is told of an applicant's other loan, however the second bank spells the holder", () => {
  const store = new Store(demo.file("spellings"));
  const said = { reason: "", holder: "Paweł Kot", facts: [], server: "bank.test", sessions: [] };
  store.decide(store.open("first", "Paweł Kot", "{}"), { outcome: "approved", ...said });
  assert.ok(store.hasOtherLoan(store.open("second", "Paweł Kot", "{}").reference, "PAWEL KOT"));
  assert.ok(!store.hasOtherLoan(store.open("third", "Bob Barnes", "{}").reference, "BOB BARNES"));
  store.decide(store.open("fourth", "a b c n z", "{}"), { outcome: "referred", ...said, holder: "Ann Archer" });
  assert.ok(!store.hasOtherLoan(store.open("fifth", "Carla Nunez", "{}").reference, "Carla Nunez"));
});

test("only the same name is approved without an officer, and only an unrelated one is declined", () => {
  for (const [applicant, holder, expected] of [
    ["Ann Archer", "ANN  ARCHER", "same"],
    ["Ann Archer", "Ann B. Archer", "similar"],
    ["Ann Archer", "ARCHER, ANN", "similar"],
    ["Ann Archer", "Ann Archer Jr.", "similar"],
    ["Ann Archer", "MRSANNARCHER", "similar"],
    ["Jürgen Müller", "JUERGEN MUELLER", "similar"],
    ["Soren Lokke", "Søren Løkke", "similar"],
    ["王小明", "王 小明", "similar"],
    ["Иван Петров", "IVAN PETROV", "similar"],
    ["Li Xu", "LEE HSU", "similar"],
    ["Ann Archer", "Bob Barnes", "different"],
    ["Ann Archer", "", "different"],
    ["?", "!", "different"],
  ] as const) {
    assert.equal(compareNames(applicant, holder), expected, holder);
  }
});

test("two banks' spellings of one holder are taken for one person", () => {
  for (const [one, other, expected] of [
    ["Ann Archer", "ARCHER, ANN B.", true],
    ["Ann Archer", "A. Archer", true],
    ["Jürgen Müller", "JUERGEN MUELLER", true],
    ["王小明", "王 小明", true],
    ["Ann Archer", "Ann Barnes", false],
  ] as const) {
    assert.equal(mayBeOnePerson(one, other), expected, other);
  }
});

test("a bank's text stays text on the officer's page", async () => {
  const store = new Store(demo.file("hostile"));
  const text = "<img src=x>";
  const said = { reason: "", holder: text, facts: [text], server: text, sessions: [] };
  store.decide(store.open("customer", text, "{}"), { outcome: "referred", ...said });
  const page = String(await officerPage(store, []));
  assert.deepEqual([page.includes("<img"), page.split("&lt;img").length - 1], [false, 4]);
});

test("each new folder and each rename is synced in its parent before the store returns", (t) => {
  const steps: string[] = [];
  const named = (path: fs.PathLike) => relative(fs.realpathSync(demo.dir), String(path)).replace(/LL-\w+/, "LL");
  const { fsyncSync, renameSync } = fs;
  t.mock.method(fs, "fsyncSync", (handle: number) => {
    if (fs.fstatSync(handle).isDirectory()) steps.push(`sync /${named(fs.readlinkSync(`/proc/self/fd/${handle}`))}`);
    fsyncSync(handle);
  });
  t.mock.method(
    fs,
    "renameSync",
    (from: string, to: string) => (steps.push(`name /${named(to)}`), renameSync(from, to)),
  );
  syncBuiltinESMExports();
  t.after(() => (t.mock.restoreAll(), syncBuiltinESMExports()));
  new Store(`${fs.realpathSync(demo.dir)}/new/data`).open("customer", "Ann", "{}");
  assert.deepEqual(steps, ["sync /new", "sync /", "sync /new/data", "name /new/data/LL.json", "sync /new/data"]);
});
