// The example marketplace, from its page to a decided loan, as `blindnotary demo --browser` sets it up.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, describe, test } from "node:test";

import type { Page } from "puppeteer-core";

import {
  BRANDS,
  Browser,
  control,
  logIn,
  look,
  press,
  pressByKeyboard,
  reloads,
  see,
  textOf,
  textsOf,
  type,
} from "./browser.js";
import { Gate } from "./gate.js";
import { BANK, decide, FLOW, proved } from "./market.js";
import { type Demo, startDemo, stopAll, until, web } from "./stage.js";

const JARGON = /notar|ticket|relay|selector|proof|session|template|[<{]/i;

/** Each browser has its own, since a holder gets one loan. */
let demo: Demo;

after(stopAll);

function isInFront(page: Page): Promise<unknown> {
  return until("the tab to come to the front", () => page.evaluate(() => document.visibilityState === "visible"));
}

async function officersPage(password = demo.officer_password): Promise<Response> {
  return fetch(`${demo.marketplace}/officer`, { headers: { Authorization: `Basic ${btoa(`officer:${password}`)}` } });
}

for (const brand of BRANDS) {
  describe(brand, () => {
    let browser: Browser;
    before(async () => {
      demo = await startDemo();
      browser = await Browser.launch(brand, demo, demo.file(`extension/${brand}`));
    });
    afterEach(() => browser.reset());
    after(async () => {
      await browser.driver.close();
      assert.deepEqual(browser.errors, []);
    });

    async function openOffice(): Promise<Page> {
      const page = await browser.open("about:blank");
      await page.setExtraHTTPHeaders({ Authorization: `Basic ${btoa(`officer:${demo.officer_password}`)}` });
      await page.goto(`${demo.marketplace}/officer`);
      return page;
    }

    /** The extension's tab closes itself only after the page has the proof. */
    async function flowEnds(): Promise<void> {
      await until("the extension's tab to close", async () => (await browser.tabs(FLOW)).length === 0);
    }

    /** Fills in the form, presses its button with `use`, and agrees. */
    async function apply(applicant: string, use = press) {
      const ledgerlight = await browser.open(demo.marketplace);
      await type(ledgerlight, "input", applicant);
      await use(ledgerlight, "Confirm with my bank");
      const flow = await browser.tab(FLOW);
      await press(flow, "Agree and log in");
      return { ledgerlight, flow, bank: await browser.tab(BANK) };
    }

    for (const [bankIndex, site, use, user, applicant, holder] of [
      ["0", "single-page site, by mouse", press, "ann", "Ann Archer", "Ann Archer"],
      ["1", "plain pages, by keyboard", pressByKeyboard, "carla", "carla  nunez", "Carla Núñez"],
    ] as const) {
      test(`three presses and a login get a loan decided: the ${site}`, async () => {
        const ledgerlight = await browser.open(demo.marketplace);
        await type(ledgerlight, "select", bankIndex);
        await type(ledgerlight, "input", applicant);
        await look(ledgerlight, `${brand}-apply`);
        await use(ledgerlight, "Confirm with my bank");

        const flow = await browser.tab(FLOW);
        const consent = await see(flow, "Ledgerlight would like to confirm details with your bank");
        assert.match(consent, /localhost:\d+ asks[^]*harbor\.test[^]*Account holder[^]*at least 5,000, not the amount/);
        assert.doesNotMatch(consent, JARGON);
        await look(flow, `${brand}-consent`);
        await use(flow, "Agree and log in");

        const bank = await browser.tab(BANK);
        await isInFront(bank);
        assert.doesNotMatch(await see(flow, "Log in at harbor.test"), JARGON);
        await look(flow, `${brand}-login`);
        await logIn(bank, user);

        assert.doesNotMatch(await see(flow, "Share this with Ledgerlight?"), JARGON);
        await isInFront(flow);
        await proved(flow);
        assert.deepEqual(await textsOf(flow, ".values dd"), [holder, "At least 5,000"]);
        await look(flow, `${brand}-review`);
        await use(flow, "Details");
        await look(flow, `${brand}-review-details`);
        await use(flow, "Share");

        await see(ledgerlight, "Your loan is approved.");
        await isInFront(ledgerlight);
        await look(ledgerlight, `${brand}-approved`);
        await flowEnds();
      });
    }

    test("a rich friend's login gets no loan, and the officer sees why", async () => {
      const ledgerlight = await browser.open(demo.marketplace);
      await type(ledgerlight, "input", "<u>Bob</u> Barnes");
      await press(ledgerlight, "Confirm with my bank");
      const flow = await browser.tab(FLOW);
      await press(flow, "Agree and log in");
      await logIn(await browser.tab(BANK), "ann");
      await see(flow, "Ann Archer");
      await decide(flow, "Share");
      await see(ledgerlight, "We couldn't match the account's holder with your name.");

      const officer = await openOffice();
      assert.match(await see(officer, "Declined"), /<u>Bob<\/u> Barnes[^]*Ann Archer[^]*at least 5000[^]*Approved/);
      await look(officer, `${brand}-officer`);
      assert.equal((await officersPage("wrong")).status, 401);
    });

    test("a double click makes one application, a reload keeps its decision, and no second loan follows", async () => {
      const other = await browser.open(demo.marketplace);
      const twice = async (page: Page, words: string) =>
        (await control(page, words)).evaluate((button) => (button.click(), button.click()));
      // Eve has two checking accounts.
      const { ledgerlight, flow, bank } = await apply("Eve Evans", twice);
      await logIn(bank, "eve");
      await decide(flow, "Share");
      await see(ledgerlight, "Your loan is approved.");
      await flowEnds();
      await ledgerlight.reload();
      assert.doesNotMatch(await see(ledgerlight, "Your loan is approved."), /Confirm with my bank/);
      await press(other, "Confirm with my bank");
      await see(other, "Your loan is approved.");
      assert.deepEqual(await browser.tabs(FLOW), []);
      const office = await (await officersPage()).text();
      assert.equal(office.match(/Applicant: <bdi>Eve Evans/g)?.length, 1);
      assert.match(office, /is at least 5000 \(1 of 2, picked by the borrower\)/);

      await browser.reset();
      const asStranger = await apply("Eve Evans");
      await logIn(asStranger.bank, "eve");
      await decide(asStranger.flow, "Share");
      await see(asStranger.ledgerlight, "A loan officer will look at your application.");
      const officer = await openOffice();
      await press(officer, "Decline");
      await see(officer, /Declined\s+Applicant: Eve Evans/);
      await asStranger.ledgerlight.reload();
      assert.doesNotMatch(await see(asStranger.ledgerlight, "We can't offer you this loan."), /your name\./);
    });

    test("a borrower switches from another's login to her own, and an officer judges her middle initial", async () => {
      const { ledgerlight, flow, bank } = await apply("Ann B. Archer");
      await logIn(bank, "carla");
      await see(flow, "Carla Núñez");
      await reloads(bank, () => decide(flow, "Use another login"));
      await press(bank, "Log out");
      await logIn(bank, "ann");
      await see(flow, "Ann Archer");
      await decide(flow, "Share");
      await see(ledgerlight, "A loan officer will look at your application.");
      await look(ledgerlight, `${brand}-referred`);

      const officer = await openOffice();
      await see(officer, /For you to decide[^]*Ann B\. Archer[^]*The names differ\. Someone of this name has a loan/);
      await look(officer, `${brand}-officer-referred`);
      await press(officer, "Approve");
      await see(officer, /Approved\s+Applicant: Ann B\. Archer/);
      await ledgerlight.reload();
      await see(ledgerlight, "Your loan is approved.");
    });

    test("a proof is uploaded again if the back end is away when it is shared", async () => {
      const { ledgerlight, flow, bank } = await apply("Somebody Else");
      await ledgerlight.evaluate(`{
        const troubles = [() => Promise.reject(new TypeError("refused")), async () => new Response("", { status: 502 })];
        const real = fetch;
        troubles.push((path, options) => real(path, options).then(() => Promise.reject(new TypeError("reply lost"))));
        window.fetch = (path, options) => ((path.endsWith("/proof") && troubles.shift()) || real)(path, options);
      }`);
      await logIn(bank, "ann");
      await decide(flow, "Share");
      await see(ledgerlight, "We couldn't match the account's holder with your name.");
    });

    test("a failure that the borrower reports shows in that bank's health", async () => {
      const health = async () => textOf(await openOffice(), ".health");
      assert.match(await health(), /online banking: working/);
      const { ledgerlight, flow } = await apply("Bob Barnes");
      await press(flow, "I've logged in");
      await press(flow, "Tell Ledgerlight");
      await see(ledgerlight, "Thank you for telling us.");
      assert.match(await health(), /online banking: failing[^]*The login wasn't noticed: 1/);
      await look(await openOffice(), `${brand}-officer-health`);
    });
  });
}

test("the page gives up on a back end that doesn't answer, and its button works again", async (t) => {
  const browser = await Browser.launch("chromium", demo, demo.file("extension/chromium"));
  t.after(() => browser.driver.close());
  const gate = await Gate.before(demo.marketplace.replace("localhost", "127.0.0.1"));
  const page = await browser.open(gate.url.replace("ws://127.0.0.1", "http://localhost"));
  await control(page, "Confirm with my bank");
  gate.mode = "hung";
  await press(page, "Confirm with my bank");
  await see(page, "Something went wrong on our side.");
  gate.reset();
  await control(page, "Confirm with my bank");
});

test("without the extension, the page offers it, or a desktop on a phone", async (t) => {
  const browser = await Browser.launch("chromium", demo);
  t.after(() => browser.driver.close());
  const page = await browser.open(demo.marketplace);
  await see(page, "This needs our browser extension.");
  await look(page, "not-installed");
  await page.click("#not_installed a");
  await see(page, /Load unpacked[^]*Load Temporary Add-on/);
  await look(page, "install");
  const links = await page.$$eval("a[download]", (links) => links.map(({ href }) => href));
  for (const [index, brand] of ["chromium", "firefox"].entries()) {
    const zip = Buffer.from(await (await fetch(links[index]!)).arrayBuffer());
    assert.ok(zip.equals(readFileSync(demo.file(`extension/${brand}-1.0.zip`))));
  }
  await page.goto(demo.marketplace);
  for (const [userAgent, words] of [
    ["Mozilla/5.0 (Linux; Android 10; K) Chrome/150.0.0.0 Mobile Safari/537.36", "Open this page on a computer"],
    [
      "Mozilla/5.0 (iPhone; CPU iPhone OS 18_0 like Mac OS X) FxiOS/140.0 Mobile/15E148",
      "Open this page on a computer",
    ],
    ["Mozilla/5.0 (Android 15; Mobile; rv:150.0) Gecko/150.0 Firefox/150.0", "This needs our browser extension."],
  ] as const) {
    await page.setUserAgent({ userAgent });
    await page.reload();
    await see(page, words);
  }
});

test("Ledgerlight refuses a proof that it has seen, and one for another application", async () => {
  const file = readdirSync(demo.file("applications")).find((name) => name.endsWith(".proof"))!;
  const body = readFileSync(demo.file(`applications/${file}`));
  const post = (path: string, body: BodyInit) => fetch(demo.marketplace + path, { method: "POST", body });
  const again = await post(`/applications/${file.replace(".proof", "")}/proof`, body);
  assert.deepEqual([again.status, await again.text()], [409, "This proof has been used before."]);
  for (const bank of [0, 1]) {
    const opened = await post("/applications", JSON.stringify({ applicant: "Ann Archer", bank }));
    const { reference } = (await opened.json()) as { reference: string };
    assert.equal((await post(`/applications/${reference}/proof`, body)).status, 422);
  }
  assert.equal((await post("/applications", "{")).status, 400);
});

test("Ledgerlight doesn't start with a template that no borrower could use, or without a password or a way to install", () => {
  const settings = JSON.parse(demo.read("ledgerlight.json")) as object;
  const template = demo.read("harbor-classic.json");
  writeFileSync(demo.file("renamed.json"), template.replace('"holder"', '"name"'));
  writeFileSync(demo.file("constant.json"), template.replace('"form": "name"', '"equals": "Ann"'));
  writeFileSync(demo.file("unsigned.json"), JSON.stringify({ ...JSON.parse(template), signature: undefined }));
  writeFileSync(demo.file("edited.json"), template.replace('"5000"', '"6000"'));
  const fields = { holder: { select: "/name" }, balance: { select: "/balance", at_least: "5000" } };
  writeFileSync(demo.file("open.json"), JSON.stringify({ version: 1, requests: [{ url: demo.bank, fields }] }));
  writeFileSync(demo.file("formless.json"), template.replace('"form": "name",', ""));
  writeFileSync(demo.file("first.json"), demo.read("harbor-app.json").replace(/\[\?[^\]]*\]/, "[0]"));
  for (const [change, words] of [
    [{ templates: ["formless.json"] }, /no proof of formless\.json would be valid, .*needs "form"/],
    [{ templates: ["first.json"] }, /no proof of first\.json would be valid, since balance rests on an index/],
    [{ templates: ["open.json"] }, /no proof of open\.json would be valid/],
    [{ templates: ["unsigned.json"] }, /unsigned\.json: an extension runs only signed templates/],
    [{ templates: ["edited.json"] }, /edited\.json: .*changed since it was signed/],
    [{ officerPassword: "" }, /officerPassword must be/],
    [{ officerPassword: undefined }, /officerPassword must be/],
    [{ templates: ["renamed.json"] }, /renamed\.json must show one text in a field named holder/],
    [{ templates: ["constant.json"] }, /constant\.json must show/],
    [{ install: "/" }, /install\.chromium must be/],
  ] as const) {
    writeFileSync(demo.file("wrong.json"), JSON.stringify({ ...settings, ...change }));
    const server = join(web, "../examples/ledgerlight/dist/server.js");
    const { status, stderr } = spawnSync("node", [server, demo.file("wrong.json")], { encoding: "utf8" });
    assert.equal(status, 2);
    assert.match(stderr, words);
  }
});
