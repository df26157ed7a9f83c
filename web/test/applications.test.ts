// The example's pages show only their own application, lose no shared proof, and leave nobody waiting without end.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { generateKeyPairSync } from "node:crypto";
import { mkdirSync, readdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test, type TestContext } from "node:test";

import type { Page } from "puppeteer-core";

import { Browser, close, control, logIn, look, press, see, textOf, type } from "./browser.js";
import { Customer, Ledgerlight } from "./customer.js";
import { BANK, decide, FLOW, Market } from "./market.js";
import { binaries, type Demo, startDemo, stopAll, until } from "./stage.js";

let demo: Demo;
let market: Market;

before(async () => {
  demo = await startDemo();
  market = await Market.start(demo);
  // A template from before the bank added the key `visit`.
  writeFileSync(demo.file("old.json"), demo.read("harbor-app.json").replace('"visit":', '"phone":'));
  demo.run("template", "sign", "old.json", "--key", "template.key");
});
after(stopAll);

async function scene(t: TestContext, settings = {}) {
  const site = await Ledgerlight.start(demo, settings);
  const extension = market.makeExtension(`at-${new URL(site.origin).port}`, { origins: [site.origin] });
  const browser = await Browser.launch("chromium", demo, `${extension}/chromium`);
  t.after(() => browser.driver.close());

  async function getLink(applicant: string) {
    const phone = await browser.openApart("about:blank");
    await phone.setViewport({ width: 375, height: 553, isMobile: true, hasTouch: true });
    await phone.goto(site.origin);
    await type(phone, "#applicant", applicant);
    await press(phone, "Get a link to finish on a computer");
    await see(phone, "Your application is saved.");
    return { phone, link: await phone.$eval("input#address", ({ value }) => value) };
  }

  async function openLink(applicant: string) {
    const { phone, link } = await getLink(applicant);
    const computer = await browser.open(link);
    await press(computer, "Continue on this computer");
    await see(computer, "Enter this code");
    await inFront(phone, "Enter the code");
    return { phone, computer };
  }

  async function handOver(applicant: string) {
    const { phone, computer } = await openLink(applicant);
    await type(phone, "#typed", await textOf(computer, "#digits"));
    await press(phone, "Check the code");
    return { phone, computer };
  }

  /** Goes as far as the review of Ann's account, and returns what shares it. */
  async function review(page: Page) {
    await press(page, "Confirm with my bank");
    const flow = await browser.tab(FLOW);
    await press(flow, "Agree and log in");
    await logIn(await browser.tab(BANK), "ann");
    return () => decide(flow, "Share");
  }

  const office = async () => (await site.asOfficer("", "GET")).text();
  return { site, browser, getLink, openLink, handOver, review, office };
}

/** A hidden page asks for no news. */
async function inFront(page: Page, words: string | RegExp): Promise<string> {
  await page.bringToFront();
  return see(page, words);
}

test("another applicant's unsent proof is delivered, and its decision isn't shown", async (t) => {
  const { site, browser, getLink, handOver, review, office } = await scene(t);
  const ann = await handOver("Ann Archer");
  const share = await review(ann.computer);
  await ann.computer.evaluate("void (window.fetch = () => Promise.reject(new TypeError('refused')))");
  await share();
  await see(ann.computer, "Sending your details.");
  await close(ann.computer);

  const computer = await browser.open((await getLink("Bob Barnes")).link);
  await until("Ann's loan", async () => /For you to decide<\/b>\s*<p>Applicant: <bdi>Ann/.test(await office()));
  await press(computer, "Continue on this computer");
  assert.doesNotMatch(await see(computer, "This loan is for Bob Barnes."), /will look/);
  assert.doesNotMatch(await see(await browser.open(site.origin), "Confirm with my bank"), /will look/);
  await inFront(ann.phone, "A loan officer will look at your application.");
});

test("an application that was given up on the phone becomes no loan", async (t) => {
  const { handOver, review, office } = await scene(t);
  const { phone, computer } = await handOver("Ann Archer");
  const share = await review(computer);
  await inFront(phone, "Carry on at your computer.");
  await press(phone, "Start again");
  await see(phone, /Get a link[^]*This application was withdrawn/);
  await share();
  assert.doesNotMatch(await see(computer, "This application was withdrawn."), /Confirm with my bank/);
  assert.match(await office(), /Withdrawn by the applicant/);
});

test("a link under another name withdraws the last application, and one under the same name doesn't", async () => {
  const site = await Ledgerlight.start(demo);
  for (const [corrected, outcome] of [
    ["Anne Archer", "withdrawn"],
    ["Ann Archer", "approved"],
  ]) {
    const phone = new Customer(site);
    const reference = await phone.open("Ann Archer");
    for (const applicant of ["Ann Archer", corrected]) await phone.call("/handover", { applicant, bank: 0 });
    await phone.send(`/applications/${reference}/proof`, await phone.prove(reference, "ann"));
    assert.deepEqual(await phone.call(`/applications/${reference}/outcome`), { outcome });
  }
});

test("both devices show the officer's decision, though the link expired during the login", async (t) => {
  const { site, handOver, review, office } = await scene(t);
  const { phone, computer } = await handOver("Ann B. Archer");
  const share = await review(computer);
  site.nowMs += 15 * 60_000;
  assert.doesNotMatch(await inFront(phone, "The link no longer works."), /on your phone/);
  await share();
  await see(computer, "A loan officer will look at your application.");
  await site.asOfficer(`/${/LL-\w+/.exec(await office())![0]}/approved`, "POST");
  for (const page of [computer, phone]) await inFront(page, "Your loan is approved.");
});

test("no proxy's answer makes the page drop a proof, and the form works while one waits", async (t) => {
  const { site, browser, review } = await scene(t);
  const page = await browser.open(site.origin);
  const share = await review(page);
  await page.evaluate(`window.statuses = [404, 408, 413, 429, 200];
    void (window.fetch = async () => new Response("a proxy", { status: statuses.shift() ?? 403 }))`);
  await share();
  await until("each answer", () => page.evaluate("statuses.length === 0"));
  site.site.settings.trust = "missing.json";
  t.mock.method(console, "error", () => {});
  await page.reload();
  await see(page, "Sending your details.");
  assert.equal(await page.$eval("#application button", ({ disabled }) => disabled), false);
  // The first question after the upload fails.
  await page.evaluate(`{
    const real = fetch;
    window.fetch = (path, options) => (path === "/outcome" ? ((window.fetch = real), Promise.reject()) : real(path, options));
  }`);
  site.site.settings.trust = "trust.json";
  await see(page, "Your loan is approved.");
});

test("a double tap spends one guess at the code", async (t) => {
  const { phone, computer } = await (await scene(t)).openLink("Ann Archer");
  for (let mistake = 0; mistake < 4; mistake++) {
    await type(phone, "#typed", String(mistake));
    await phone.$eval("#code button", (button) => (button.click(), button.click()));
    await see(phone, "That isn't the code.");
  }
  await type(phone, "#typed", await textOf(computer, "#digits"));
  await press(phone, "Check the code");
  await see(phone, "Carry on at your computer.");
});

test("a decline stands under the name that was declined, until a new application", async () => {
  const site = await Ledgerlight.start(demo);
  const customer = new Customer(site);
  const form = async () => [
    /id="applicant"[^>]*value="(.*?)"/.exec(await (await customer.send("/")).text())![1],
    await customer.card(),
  ];
  await customer.apply("Bob Barnes", "ann");
  assert.deepEqual(await form(), ["Bob Barnes", "declined"]);
  site.nowMs++;
  await customer.open("Ann B. Archer");
  assert.deepEqual(await form(), ["Ann B. Archer", ""]);
});

test("a decline shows in every tab, and stays through a retry until a decision that says whose it is", async (t) => {
  const { site, browser, review } = await scene(t);
  const cancel = async (page: Page) => {
    await press(page, "Confirm with my bank");
    await close(await browser.tab(FLOW));
    return inFront(page, "Nothing was shared");
  };
  const [first, second] = [await browser.open(site.origin), await browser.open(site.origin)];
  await type(second, "#applicant", "Ann");
  await cancel(second);
  await type(first, "#applicant", "Bob Barnes");
  await review(first).then((share) => share());
  const declined = /We can't offer you this loan[^]*Applicant: Bob Barnes/;
  await see(first, declined);
  assert.doesNotMatch(await inFront(second, declined), /Nothing was shared/);

  site.nowMs++;
  await type(second, "#applicant", "Ann Archer");
  assert.match(await cancel(second), declined);
  await look(second, "declined-and-cancelled");
  await second.reload();
  await see(second, declined);
  await close(await browser.tab(BANK));
  await review(second).then((share) => share());
  for (const page of [second, first]) {
    assert.doesNotMatch(await inFront(page, /is approved[^]*Applicant: Ann Archer/), /can't offer/);
  }
});

test("the form can't be changed during a check, and can afterwards", async (t) => {
  const { site, browser } = await scene(t);
  const page = await browser.open(site.origin);
  const usable = () => page.$$eval("#application :enabled:not(option)", ({ length }) => length);
  await press(page, "Confirm with my bank");
  const flow = await browser.tab(FLOW);
  assert.equal(await usable(), 0);
  await close(flow);
  await control(page, "Confirm with my bank");
  assert.equal(await usable(), 3);
});

test("the second tap of a double tap withdraws nothing", async (t) => {
  const { site, browser, office } = await scene(t);
  const phone = await browser.openApart(site.origin);
  await phone.evaluate(`void new MutationObserver(() => link.hidden || link.querySelector(".restart").click())
    .observe(link, { attributeFilter: ["hidden"] })`);
  await press(phone, "Get a link");
  await control(phone, "Start again");
  await phone.reload();
  await see(phone, "Your application is saved.");
  assert.doesNotMatch(await office(), /Withdrawn/);
});

test("a computer stops asking for a login once its link has ended", async (t) => {
  const { site, handOver } = await scene(t);
  const { computer } = await handOver("Ann Archer");
  await inFront(computer, "Now log in at your bank.");
  site.nowMs += 15 * 60_000;
  assert.doesNotMatch(await see(computer, "The link no longer works."), /log in at|Confirm with my bank/);
});

test("a borrower who is offline is told so", async (t) => {
  const { site, browser } = await scene(t);
  const page = await browser.open(site.origin);
  await control(page, "Confirm with my bank");
  await page.setOfflineMode(true);
  await press(page, "Confirm with my bank");
  await see(page, "You're offline.");
  await page.setOfflineMode(false);
  await press(page, "Confirm with my bank");
  await browser.tab(FLOW);
});

test("a computer without the extension isn't sent to a computer", async (t) => {
  const { site, browser } = await scene(t);
  await see(await browser.openApart(site.origin), "Get a link to finish in another browser");
});

test("an applicant whose proof waits for an amendment can start again", async (t) => {
  const { site, browser, review } = await scene(t, { templates: ["old.json"] });
  const page = await browser.open(site.origin);
  await review(page).then((share) => share());
  await see(page, "We have your details.");
  await press(page, "Start again");
  await see(page, "Confirm with my bank");
  await page.reload();
  assert.doesNotMatch(await see(page, "Confirm with my bank"), /We have your details/);
});

test("the id in a borrower's report finds their lines at a relay and a notary, which never got it", async (t) => {
  const renamed = demo.read("harbor-app.json").replace('"name": "{holder}"', '"fullName": "{holder}"');
  writeFileSync(demo.file("renamed.json"), renamed);
  demo.run("template", "sign", "renamed.json", "--key", "template.key");
  const { site, browser, review, office } = await scene(t, { templates: ["renamed.json"] });
  const page = await browser.open(site.origin);
  await review(page);
  const flow = await browser.tab(FLOW);
  await see(flow, "A random id goes with that");
  await press(flow, "Tell Ledgerlight");
  await see(page, "Thank you for telling us.");
  const attempt = /blindnotary trace ([0-9a-f]{32})/.exec(await office())![1]!;

  for (const [role, outcome] of [
    ["relay", /"end":"done"/],
    ["notary", /"session":/],
  ] as const) {
    const names = readdirSync(demo.file("logs")).filter((name) => name.startsWith(role));
    const logs = () => names.map((name) => demo.read(`logs/${name}`)).join("");
    const trace = () => execFileSync(join(binaries, "blindnotary"), ["trace", attempt], { input: logs() });
    await until(`a ${role}'s line`, () => outcome.test(String(trace())));
    assert.doesNotMatch(logs(), new RegExp(`${attempt}|harbor`));
  }
});

/** Signs a template from before the classic site changed, and returns its file's name. */
function classicWith(name: string, now: string, earlier: string): string {
  writeFileSync(demo.file(name), demo.read("harbor-classic.json").replace(now, earlier));
  demo.run("template", "sign", name, "--key", "template.key");
  return name;
}

test("a borrower sees each edit before sharing, and an officer's one press decides the loan", async (t) => {
  // An amendment only adds beside an amount, and only this page has a text after its amounts.
  const template = JSON.parse(demo.read("harbor-classic.json")) as {
    requests: [{ url: string; headers: unknown; content_type: string; outline: string[] }];
    fields: { balance: { like: string } };
  };
  const [{ url, headers, content_type }] = template.requests;
  const outline = [
    '<!doctype html><html lang="en"><head>{skip}</head><body><header>{skip}</header><main>',
    '<h1 id="name">{holder}</h1><p>{skip}</p><p>Checking, USD<br><b id="balance">{balance}</b></p>',
    '<p>Savings, USD<br><b id="savings">{skip}</b></p><table>{skip}</table></main></body></html>',
  ];
  template.requests = [{ url: url.replace("/summary", "/account"), headers, content_type, outline }];
  template.fields.balance.like = "1234.56";
  writeFileSync(demo.file("activity.json"), JSON.stringify(template));
  demo.run("template", "sign", "activity.json", "--key", "template.key");
  const { site, browser, review } = await scene(t, { templates: ["activity.json"] });
  const page = await browser.open(site.origin);
  const share = await review(page);
  const flow = await browser.tab(FLOW);
  const edit = /adds "Recent activity"/i;
  assert.match(await see(flow, "isn't quite as Ledgerlight expects"), edit);
  await look(flow, "review-with-edit", 520);
  await flow.setViewport({ width: 360, height: 553 });
  const [edits, buttons] = await Promise.all(
    [".extras", ".actions"].map(async (it) => (await flow.$(it))!.boundingBox()),
  );
  assert.ok(edits!.y + edits!.height <= buttons!.y, "Share comes before an edit");
  await share();
  await see(page, "We have your details.");

  const office = await browser.openApart("about:blank");
  await office.authenticate({ username: "officer", password: demo.officer_password });
  await office.goto(`${site.origin}/officer`);
  await see(office, edit);
  await look(office, "office-with-edit");
  await press(office, "Accept in every proof");
  await see(office, "Decided: 1.");
  await look(office, "office-after-edit");
  await inFront(page, /is approved/);
});

test("an officer can't accept an edit above the amounts", async (t) => {
  const templates = [classicWith("heading.json", "<header>&#9875; Harbor Savings</header>", "")];
  const { site, browser, review, office } = await scene(t, { templates });
  const page = await browser.open(site.origin);
  await review(page).then((share) => share());
  await see(page, "We have your details.");
  const shown = await office();
  assert.match(shown, /adds &quot;[^&]*Harbor Savings[^]*only the key that signed the template can accept it/);
  assert.doesNotMatch(shown, /Accept in every proof/);
  assert.match(shown, /blindnotary verify LL-\w+\.proof .* --amendment heading --amend-with/);
});

test("a proof with a change that no amendment can cover goes to an officer, who is told that it isn't valid", async (t) => {
  const whole = demo
    .read("harbor-classic.json")
    .replace("{one of savings usd|checking eur}", "savings usd")
    .replace('"take": "one"', '"take": "all", "most": 4, "end": {"fewer_than": 9}');
  writeFileSync(demo.file("whole.json"), whole);
  demo.run("template", "sign", "whole.json", "--key", "template.key");
  const { site, browser, review, office } = await scene(t, { templates: ["whole.json"] });
  await review(await browser.open(site.origin)).then((share) => share());
  const page = await until("the referral", async () => /For you to decide[^]*/.exec(await office())?.[0]);
  assert.match(page, /Don&#39;t lend on this proof alone[^]*no amendment can make it so/);
  assert.doesNotMatch(page, /Accept in every proof|at least/);
  assert.match(await office(), /the template has broken[^]*Proofs that aren't valid: 1/);
});

test("an amendment decides a waiting proof after its template has been replaced", async () => {
  const before = await Ledgerlight.start(demo, { templates: ["old.json"] });
  assert.equal((await new Customer(before).apply("Ann Archer", "ann")).outcome, "changed");
  mkdirSync(demo.file("renewed"));
  writeFileSync(demo.file("renewed.json"), demo.read("harbor-app.json"));
  const site = await Ledgerlight.start(demo, { templates: ["renewed.json"], data: before.site.settings.data });
  assert.match(await (await site.asOfficer("", "GET")).text(), /Check the waiting proofs again/);
  const ignore = "--ignore=/requests/0/json=visit:{value}";
  demo.run("template", "amend", "old.json", ignore, "--key=template.key", "-orenewed/visit.json");
  assert.match(await (await site.asOfficer("/amended", "POST")).text(), /Decided: 1\. Still waiting: 0/);
  assert.equal((await new Customer(site).apply("Carla Nunez", "carla")).outcome, "approved");
});

test("an amendment decides a waiting proof after the spare key has signed its template", async () => {
  const before = await Ledgerlight.start(demo, { templates: ["old.json"] });
  assert.equal((await new Customer(before).apply("Ann Archer", "ann")).outcome, "changed");
  const { privateKey } = generateKeyPairSync("ed25519");
  writeFileSync(demo.file("spare.key"), privateKey.export({ type: "pkcs8", format: "pem" }), { mode: 0o600 });
  demo.run("template", "sign", "old.json", "--key=spare.key", "-oresigned.json");
  mkdirSync(demo.file("resigned"));
  const amend = (file: string, key: string) =>
    demo.run(
      "template",
      "amend",
      file,
      "--ignore=/requests/0/json=visit:{value}",
      `--key=${key}.key`,
      `-oresigned/${key}.json`,
    );
  const site = await Ledgerlight.start(demo, { templates: ["resigned.json"], data: before.site.settings.data });
  amend("old.json", "template");
  assert.match(await (await site.asOfficer("/amended", "POST")).text(), /Decided: 0\. Still waiting: 1/);
  amend("resigned.json", "spare");
  assert.match(await (await site.asOfficer("/amended", "POST")).text(), /Decided: 1\. Still waiting: 0/);
});
