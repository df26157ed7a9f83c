// How the example decides, and keeps its decisions. These borrowers prove with the package, and need no browser.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import fs, { writeFileSync } from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { join, relative } from "node:path";
import { after, before, beforeEach, test } from "node:test";

import { EVENTS, PROTOCOL, requestProof } from "blindnotary/page";

import { compareNames, mayBeOnePerson } from "../../examples/ledgerlight/src/names.js";
import { officerPage } from "../../examples/ledgerlight/src/office.js";
import type { Visit } from "../../examples/ledgerlight/src/replies.js";
import { Store } from "../../examples/ledgerlight/src/store.js";
import { Customer, Ledgerlight } from "./customer.js";
import { type Demo, startDemo, stopAll, web } from "./stage.js";

const QUARTER_HOUR_MS = 15 * 60_000;
const OTHER_LOAN = /Someone of this name has a loan/;

let demo: Demo;
let site: Ledgerlight;

before(async () => (demo = await startDemo()));
beforeEach(async () => (site = await Ledgerlight.start(demo)));
after(stopAll);

test("a decision shows after a reload, though a later application was abandoned", async () => {
  for (const [applicant, card] of [
    ["Bob Barnes", "declined"],
    ["Eve E. Evans", "declined_by_officer"],
  ] as const) {
    const customer = new Customer(site);
    await customer.open(applicant, 0);
    await customer.open(applicant, 1);
    assert.equal(await customer.card(), "");
    const { reference, outcome } = await customer.apply(applicant, card === "declined" ? "ann" : "eve");
    if (outcome === "referred") await site.asOfficer(`/${reference}/declined`, "POST");
    assert.equal(await customer.card(), card);
  }
});

test("only an officer undoes an officer's decline, and a mistyped name costs nothing", async () => {
  const customer = new Customer(site);
  await site.asOfficer(`/${(await customer.apply("Ann B. Archer", "ann")).reference}/declined`, "POST");
  for (const again of [customer, new Customer(site)]) {
    const { reference, outcome } = await again.apply("Ann Archer", "ann");
    assert.equal(outcome, "referred");
    assert.match(await site.officersCard(reference), /A loan officer has declined someone of this name/);
  }
  const carla = new Customer(site);
  assert.equal((await carla.apply("Bob Barnes", "carla")).outcome, "declined");
  assert.equal((await carla.apply("Carla Nunez", "carla")).outcome, "approved");
});

test("the officer is told of the holder's other loan, whichever came first and however the name was typed", async () => {
  const first = await new Customer(site).apply("Ann B. Archer", "ann");
  assert.doesNotMatch(await site.officersCard(first.reference), OTHER_LOAN);
  const later = [
    await new Customer(site).apply("AnnArcher", "ann"),
    await new Customer(site).apply("Ann Archer", "ann"),
  ];
  for (const { reference, outcome } of [first, ...later]) {
    assert.equal(outcome, "referred");
    assert.match(await site.officersCard(reference), OTHER_LOAN);
  }
  assert.equal((await new Customer(site).apply("Carla Nunez", "carla")).outcome, "approved");
});

test("a rich friend's login gets no loan, and the officer sees why", async () => {
  await new Customer(site).apply("Ann Archer", "ann");
  site.nowMs++;
  assert.equal((await new Customer(site).apply("<u>Bob</u> Barnes", "ann")).outcome, "declined");
  const page = await (await site.asOfficer("", "GET")).text();
  assert.match(page, /Declined[^]*&lt;u&gt;Bob&lt;\/u&gt; Barnes[^]*Ann Archer[^]*at least 5000[^]*Approved/);
  assert.equal((await site.asOfficer("", "GET", "wrong")).status, 401);
});

test("Ledgerlight refuses a proof that it has seen, and one for another application", async () => {
  const [ann, stranger] = [new Customer(site), new Customer(site)];
  const { reference } = await ann.apply("Ann Archer", "ann");
  const proof = fs.readFileSync(join(site.site.settings.data, `${reference}.proof`));
  const again = await stranger.send(`/applications/${reference}/proof`, proof);
  assert.deepEqual([again.status, await again.text()], [409, "This proof has been used before."]);
  for (const bank of [0, 1]) {
    const other = await stranger.open("Ann Archer", bank);
    assert.equal((await stranger.send(`/applications/${other}/proof`, proof)).status, 422);
  }
  assert.equal((await stranger.send("/applications", "{")).status, 400);
});

test("a decision keeps why it was referred, closes the customer's other application, and is made once", async () => {
  const customer = new Customer(site);
  const other = await customer.open("Ann B. Archer", 1);
  assert.match(await site.officersCard(other), /Waiting for the bank/);
  const { reference } = await customer.apply("Ann B. Archer", "ann");
  await site.asOfficer(`/${reference}/approved`, "POST");
  const second = await site.asOfficer(`/${reference}/declined`, "POST");
  assert.equal(second.status, 409);
  assert.match(await second.text(), /Ann B\. Archer was approved already[^]*<h1>Applications/);
  assert.match(await site.officersCard(reference), /Approved[^]*By a loan officer[^]*The names differ/);
  assert.match(await site.officersCard(other), /Closed/);
});

test("an officer decides where the template tests no funds, or too little", async () => {
  for (const [field, rule, expected] of [
    ["balance", '"at_least": "5000.00"', "approved"],
    ["balance", '"at_least": "4999.99"', "referred"],
    ["balance", '"show": true', "referred"],
    ["limit", '"at_least": "5000.00"', "referred"],
  ] as const) {
    const named = demo.read("harbor-app.json").replace("{balance}", `{${field}}`);
    const tested = named.replace(/"balance": ?\{/, `"${field}": {`).replace(/"at_least": ?"5000"/, rule);
    writeFileSync(demo.file("funds.json"), tested);
    demo.run("template", "sign", "funds.json", "--key", "template.key");
    site = await Ledgerlight.start(demo, { templates: ["funds.json"] });
    const { reference, outcome } = await new Customer(site).apply("Ann Archer", "ann");
    assert.equal(outcome, expected, rule);
    assert.equal(/test the funds/.test(await site.officersCard(reference)), expected === "referred");
  }
});

test("a proof of a changed page gets no loan until the author's amendment, and then needs no new login", async () => {
  const old = demo.read("harbor-app.json").replace('"visit":', '"phone":');
  writeFileSync(demo.file("old.json"), old);
  demo.run("template", "sign", "old.json", "--key", "template.key");
  site = await Ledgerlight.start(demo, { templates: ["old.json", "harbor-classic.json"] });
  const customer = new Customer(site);
  const { reference, outcome } = await customer.apply("Ann Archer", "ann");
  site.restart();
  assert.deepEqual([outcome, await customer.card()], ["changed", "changed"]);
  assert.match(await site.officersCard("old.json"), /changes wait for you[^]*Proofs that wait: 1/);
  assert.match(await site.officersCard("harbor-classic.json"), /no news/);
  assert.match(
    await site.officersCard(reference),
    /page has changed[^]*has a new entry at its top: &quot;visit&quot;, which is a text/,
  );
  assert.equal((await site.asOfficer(`/${reference}/approved`, "POST")).status, 404);

  const checkAgain = async () => (await site.asOfficer("/amended", "POST")).text();
  const amend = (name: string) =>
    demo.run(
      "template",
      "amend",
      "old.json",
      `--ignore=/requests/0/json=${name}:{value}`,
      "--key=template.key",
      `-oold/${name}.json`,
    );
  fs.mkdirSync(demo.file("old"));
  amend("tier");
  assert.match(await checkAgain(), /Decided: 0\. Still waiting: 1/);
  writeFileSync(demo.file("old/forged.json"), demo.read("old/tier.json").replace("tier", "visit"));
  assert.match(await checkAgain(), /changed since it was signed/);
  assert.equal(await customer.card(), "changed");
  fs.rmSync(demo.file("old/forged.json"));
  amend("visit");
  assert.match(await checkAgain(), /Decided: 1\. Still waiting: 0/);
  assert.equal(await customer.card(), "approved");
  assert.equal((await new Customer(site).apply("Bob Barnes", "carla")).outcome, "declined");
  const card = await site.officersCard("old.json");
  for (const words of [/working/, /Approved: 1/, /Declined: 1/]) assert.match(card, words);
});

test("one press decides each proof whose changes are then all accepted, however long it has waited", async () => {
  const old = demo.read("harbor-app.json").replace('"visit":', '"phone":').replace('"email":', '"fax":');
  writeFileSync(demo.file("brief.json"), JSON.stringify({ ...JSON.parse(old), max_age: "1s" }));
  demo.run("template", "sign", "brief.json", "--key", "template.key");
  site = await Ledgerlight.start(demo, { templates: ["brief.json"] });
  const [ann, carla] = [new Customer(site), new Customer(site)];
  const { reference } = await ann.apply("Ann Archer", "ann");
  await carla.apply("Carla Nunez", "carla");
  await new Promise((resolve) => setTimeout(resolve, 1100));
  site.nowMs += 48 * 3600_000;
  site.restart();
  const presses = (text: string) => [...text.matchAll(/action="\/officer([^"]*(?:accept|withdraw)[^"]*)"/g)];
  const press = async (found: RegExpMatchArray | undefined) => (await site.asOfficer(found![1]!, "POST")).text();

  const card = await site.officersCard(reference);
  assert.match(card, /People whose waiting proofs have it: 2/);
  const [first] = presses(card);
  assert.equal((await site.asOfficer(first![1]!, "POST", "guess")).status, 401);
  assert.match(await press(first), /Decided: 0\. Still waiting: 2[^]*This is accepted/);
  assert.doesNotMatch(await press(presses(await site.officersCard("brief.json"))[0]), /This is accepted/);
  assert.match(await press(first), /Nothing was accepted/);
  const [firstAgain, secondAgain] = presses(await site.officersCard(reference));
  assert.match(await press(secondAgain), /Decided: 0\. Still waiting: 2/);
  assert.match(await press(firstAgain), /Decided: 2\. Still waiting: 0/);
  assert.deepEqual([await ann.card(), await carla.card()], ["approved", "approved"]);
  assert.match(await site.officersCard(reference), /Accepted: Page 1 has a new entry/);
});

test("reports show which template has broken and where, until a proof of it comes", async () => {
  const mismatch = { place: "/requests/0/json/<b>", kind: "missing", text: "private" };
  const report = { template: site.site.banks[0]!.hash, failure: "page_changed", mismatch, attempt: "; echo private" };
  for (const customer of [new Customer(site), new Customer(site)]) {
    const reference = await customer.open("Ann Archer");
    for (let sent = 0; sent < 2; sent++) await customer.call(`/applications/${reference}/report`, report);
    assert.doesNotMatch(fs.readFileSync(join(site.site.settings.data, `${reference}.json`), "utf8"), /private/);
  }
  assert.match(await site.officersCard("harbor-app.json"), /has broken[^]*json\/&lt;b&gt; \(missing\)<\/bdi>: 2/);
  assert.match(await site.officersCard("harbor-classic.json"), /no news/);
  site.nowMs++;
  await new Customer(site).apply("Ann Archer", "ann");
  assert.match(await site.officersCard("harbor-app.json"), /working[^]*Approved: 1/);
});

test("a page that withdraws its ask tells the extension which, and stops waiting", async (t) => {
  const document = new EventTarget();
  Object.assign(globalThis, { document });
  t.after(() => Reflect.deleteProperty(globalThis, "document"));
  const detail = JSON.stringify({ protocol: PROTOCOL, version: "1" });
  document.addEventListener(EVENTS.hello, () => document.dispatchEvent(new CustomEvent(EVENTS.here, { detail })));
  const ids: string[] = [];
  const note = (event: Event) => ids.push((JSON.parse((event as CustomEvent<string>).detail) as { id: string }).id);
  for (const name of [EVENTS.ask, EVENTS.cancel]) document.addEventListener(name, note);
  const asking = new AbortController();
  const ask = () => requestProof({ ask: "", ticket: "" }, { signal: asking.signal });
  const answer = ask();
  asking.abort();
  assert.deepEqual([await answer, await ask()], [{ status: "not_shared" }, { status: "not_shared" }]);
  assert.deepEqual(ids, [ids[0], ids[0]]);
});

/** An application from a phone, and a computer that hasn't opened its link yet. */
async function fromPhone(applicant: string, phone = new Customer(site)) {
  const { link } = (await phone.call("/handover", { applicant, bank: 0 })).handover!;
  const computer = new Customer(site);
  return {
    phone,
    computer,
    link,
    take: (browser = computer) => browser.call<Visit>(`${link}/visit`, {}),
    enter: async (code: string, browser = phone) => (await browser.call("/handover/code", { code })).handover?.step,
    mayLogIn: async (browser = computer) => (await browser.send(`${link}/ask`, "{}")).ok,
    logIn: async (user: string) =>
      computer.finish((await computer.call<{ reference: string }>(`${link}/ask`, {})).reference, user),
  };
}

test("a link serves one computer, after the phone has entered its code, and outlasts restarts", async () => {
  const { phone, computer, link, take, enter, mayLogIn, logIn } = await fromPhone("Ann Archer");
  const stranger = new Customer(site);
  // Neither a preview of the link nor another site's form spends it.
  await stranger.send(link);
  assert.equal((await stranger.send(`${link}/visit`, "{}", "http://localhost")).status, 403);
  assert.equal(await mayLogIn(), false);
  site.restart();
  const { step, applicant, code } = await take();
  assert.deepEqual([step, applicant], ["code", "Ann Archer"]);
  site.restart();
  assert.equal((await take(stranger)).step, "expired");
  assert.equal((await take()).code, code);
  await enter(code, computer);
  assert.equal(await mayLogIn(), false);
  assert.deepEqual(await phone.call("/outcome"), { handover: { step: "code", link, applicant, bank: 0 } });
  assert.equal((await take(phone)).code, "");

  assert.equal(await enter(code), "login");
  assert.deepEqual([await mayLogIn(stranger), await mayLogIn(phone)], [false, false]);
  // The names are the same, as they would be if a fraudster had typed the victim's.
  const { reference, outcome } = await logIn("ann");
  assert.equal(outcome, "referred");
  assert.match(await site.officersCard(reference), /It came by a link/);
  await site.asOfficer(`/${reference}/approved`, "POST");
  assert.deepEqual([await phone.card(), await computer.card(), await mayLogIn()], ["approved", "", false]);
  await stranger.send(link);
  assert.doesNotMatch(stranger.heard, /Archer/);
});

test("each step of a link has 15 minutes, and no more", async () => {
  for (const late of [0, 1, 2, undefined]) {
    const { phone, take, enter, mayLogIn } = await fromPhone("Ann Archer");
    const wait = (step: number) => (site.nowMs += QUARTER_HOUR_MS - (step === late ? 0 : 1));
    wait(0);
    const { step, code } = await take();
    wait(1);
    const entered = await enter(code);
    wait(2);
    const passed = [step === "code", entered === "login", await mayLogIn()];
    assert.deepEqual(
      passed,
      [0, 1, 2].map((step) => step < (late ?? 3)),
    );
    assert.equal((await phone.call("/outcome")).handover?.step, late === undefined ? "login" : "expired");
  }
});

test("the fifth wrong code ends a link", async () => {
  for (const [mistakes, step] of [
    [4, "login"],
    [5, "locked"],
  ] as const) {
    const { take, enter, mayLogIn } = await fromPhone("Ann Archer");
    const { code } = await take();
    await Promise.all(Array.from({ length: mistakes }, () => enter(`${code}0`)));
    site.restart();
    assert.deepEqual([await enter(code.replace(/^.../, "$& ")), await mayLogIn()], [step, step === "login"]);
  }
});

test("a new link, or starting again, ends the last", async () => {
  const first = await fromPhone("Ann Archer");
  await first.enter((await first.take()).code);
  const second = await fromPhone("Bob Barnes", first.phone);
  assert.deepEqual([await first.mayLogIn(), (await second.take()).applicant], [false, "Bob Barnes"]);
  assert.deepEqual(await first.phone.call("/handover/cancel", {}), {});
  assert.equal((await second.take()).step, "expired");
});

test("another holder's proof by a link goes to an officer, and the phone hears nothing that it shows", async () => {
  const { phone, link, take, enter, logIn } = await fromPhone("Bob Barnes");
  await enter((await take()).code);
  const { reference, outcome } = await logIn("eve");
  assert.equal(outcome, "referred");
  assert.match(
    await site.officersCard(reference),
    /For you to decide[^]*Eve Evans[^]*another name\. It came by a link/,
  );
  assert.deepEqual(await phone.call("/outcome"), { outcome, decided: { outcome, applicant: "Bob Barnes" } });
  for (const path of ["/", link, `${link}/visit`, `/applications/${reference}/outcome`]) await phone.send(path);
  assert.doesNotMatch(phone.heard, /Evans|at least|another name|LL-[\da-f]{20}/);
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
  const told = { sentence: text, before: text, old: text, new: text, after: text, markup: text, cautions: [] };
  const changes = [{ id: "1", place: text, name: text, standing: "open" as const, ...told }];
  store.awaitAmendment(store.open("other", "Bob", "{}"), { changes });
  const page = String(await officerPage(store, [], true));
  assert.deepEqual([page.includes("<img"), page.split("&lt;img").length - 1], [false, 10]);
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

test("Ledgerlight doesn't start with a template that no borrower could use, or without a password or a way to install", () => {
  const settings = JSON.parse(demo.read("ledgerlight.json")) as object;
  const template = demo.read("harbor-classic.json");
  writeFileSync(demo.file("renamed.json"), template.replaceAll("holder", "name"));
  writeFileSync(demo.file("hidden.json"), template.replace('"show": true', '"show": false'));
  writeFileSync(
    demo.file("several.json"),
    template
      .replace("<h1>{holder}</h1>", "{rows names}$&{end}")
      .replace('"lists": {', '$&"names": {"take": "some", "most": 2},'),
  );
  writeFileSync(demo.file("unsigned.json"), JSON.stringify({ ...JSON.parse(template), signature: undefined }));
  writeFileSync(demo.file("edited.json"), template.replace('"5000"', '"6000"'));
  const fields = { holder: { select: "/name" }, balance: { select: "/balance", at_least: "5000" } };
  writeFileSync(demo.file("open.json"), JSON.stringify({ version: 1, requests: [{ url: demo.bank, fields }] }));
  writeFileSync(demo.file("typeless.json"), template.replace('"type": "name"', '"longest": 99'));
  for (const [change, words] of [
    [{ templates: ["typeless.json"] }, /the template is invalid: .*holder.*type/],
    [{ templates: ["open.json"] }, /open\.json must be of version 4/],
    [{ templates: [join(web, "../crates/cli/tests/fixtures/v4-neighbours/list.json")] }, /must be of version 4/],
    [{ templates: ["unsigned.json"] }, /unsigned\.json: an extension runs only signed templates/],
    [{ templates: ["edited.json"] }, /edited\.json: .*changed since it was signed/],
    [{ officerPassword: "" }, /officerPassword must be/],
    [{ officerPassword: undefined }, /officerPassword must be/],
    [{ templates: ["renamed.json"] }, /renamed\.json must show one text in a field named holder/],
    [{ templates: ["hidden.json"] }, /hidden\.json must show/],
    [{ templates: ["several.json"] }, /several\.json must show/],
    [{ install: "/" }, /install\.chromium must be/],
  ] as const) {
    writeFileSync(demo.file("wrong.json"), JSON.stringify({ ...settings, ...change }));
    const server = join(web, "../examples/ledgerlight/dist/server.js");
    const { status, stderr } = spawnSync("node", [server, demo.file("wrong.json")], { encoding: "utf8" });
    assert.equal(status, 2);
    assert.match(stderr, words);
  }
});

test("an ask names the nodes that the settings list now, or the last ones if the file is broken", async () => {
  const { settings, banks, askFor } = site.site;
  const notaries = Array.from({ length: 200 }, (_, number) => `ws://127.0.0.1:1/${number}`);
  const relays = ["ws://127.0.0.1:2"];
  const texts = [
    { ...settings, notaries, relays },
    { ...settings, notaries: [] },
  ].map((it) => JSON.stringify(it));
  for (const text of [...texts, "{"]) {
    writeFileSync(`${settings.data}.json`, text);
    const { ask } = await askFor({ template: banks[0]!.template, opened: "", reference: "loan" });
    const claims = JSON.parse(Buffer.from(ask.split(".")[1]!, "base64url").toString()) as typeof settings;
    assert.equal(notaries.filter((address) => claims.notaries.includes(address)).length, 64);
    assert.deepEqual(claims.relays, relays);
  }
});
