// The example marketplace, from its page to a decided loan, as `blindnotary demo --browser` sets it up.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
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
import { Ledgerlight } from "./customer.js";
import { Gate } from "./gate.js";
import { BANK, decide, FLOW, proved } from "./market.js";
import { type Demo, startDemo, stopAll, until, web } from "./stage.js";

const JARGON = /notar|ticket|relay|selector|proof|session|template|[<{]/i;
const PHONE = { width: 375, height: 553, isMobile: true, hasTouch: true };
const IPHONE = "Mozilla/5.0 (iPhone; CPU iPhone OS 18_0 like Mac OS X) FxiOS/140.0 Mobile/15E148";

/** Each browser has its own, since a holder gets one loan. */
let demo: Demo;

after(stopAll);

function isInFront(page: Page): Promise<unknown> {
  return until("the tab to come to the front", () => page.evaluate(() => document.visibilityState === "visible"));
}

async function officersPage(): Promise<Response> {
  return fetch(`${demo.marketplace}/officer`, {
    headers: { Authorization: `Basic ${btoa(`officer:${demo.officer_password}`)}` },
  });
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
        assert.match(
          consent,
          /localhost:\d+ asks[^]*harbor\.test[^]*Account holder[^]*at least 5,000\.00.*, not the amount/,
        );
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
        assert.deepEqual(await textsOf(flow, ".values dd"), [holder, "Is at least 5,000.00 (in one row)"]);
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

    test("a double click makes one application, a reload keeps its decision, and no second loan follows", async () => {
      const listening = await browser.open(demo.marketplace);
      // Like a frozen tab, this one misses the news.
      const other = await browser.open("about:blank");
      await other.evaluateOnNewDocument("window.BroadcastChannel = class { postMessage() {} }");
      await other.goto(demo.marketplace);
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
      await see(listening, "Your loan is approved.");
      await press(other, "Confirm with my bank");
      await see(other, "Your loan is approved.");
      assert.deepEqual(await browser.tabs(FLOW), []);
      const office = await (await officersPage()).text();
      assert.equal(office.match(/Applicant: <bdi>Eve Evans/g)?.length, 1);
      assert.match(office, /Checking balance, USD is at least 5000\.00/);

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

    test("a proof is uploaded again if the back end is away when it is shared, and its decision shows without the cookie", async () => {
      const { ledgerlight, flow, bank } = await apply("Somebody Else");
      await ledgerlight.evaluate(`{
        const troubles = [() => Promise.reject(new TypeError("refused")), async () => new Response("", { status: 502 })];
        const real = fetch;
        troubles.push((path, options) => real(path, options).then(() => Promise.reject(new TypeError("reply lost"))));
        window.fetch = (path, options) => ((path.endsWith("/proof") && troubles.shift()) || real)(path, options);
      }`);
      await browser.driver.deleteCookie(...(await browser.driver.cookies()).filter(({ name }) => name === "customer"));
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
  // Only the first request's limit runs out, when the test says so.
  await page.evaluate(`{
    window.first = new AbortController();
    const signals = [first.signal];
    void (AbortSignal.timeout = () => signals.pop() ?? new AbortController().signal);
  }`);
  await press(page, "Confirm with my bank");
  await see(page, "One moment, please.");
  await page.evaluate("first.abort()");
  await see(page, "Our site didn't answer.");
  await control(page, "Confirm with my bank");
  gate.reset();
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
  await page.setViewport(PHONE);
  for (const [userAgent, status] of [
    ["Mozilla/5.0 (Linux; Android 10; K) Chrome/150.0.0.0 Mobile Safari/537.36", "unsupported"],
    [IPHONE, "unsupported"],
    ["Mozilla/5.0 (Android 15; Mobile; rv:150.0) Gecko/150.0 Firefox/150.0", "not_installed"],
    // With "Desktop site".
    ["Mozilla/5.0 (X11; Linux x86_64) Chrome/150.0.0.0 Safari/537.36", "unsupported"],
    ["Mozilla/5.0 (X11; Linux x86_64; rv:150.0) Gecko/20100101 Firefox/150.0", "not_installed"],
  ] as const) {
    await page.setUserAgent({ userAgent });
    await page.reload();
    assert.equal(await page.evaluate('import("blindnotary/page").then((it) => it.extensionStatus())'), status);
    await see(page, "log in at your bank on a computer");
  }
  const listed = await Ledgerlight.start(demo);
  listed.site.installers.find(({ browser }) => browser === "firefox")!.store = listed.origin;
  await page.goto(listed.origin);
  await see(page, "This needs our browser extension.");
});

/** Fails unless all of the card is on a small phone's screen. With SCREENSHOTS set, it keeps a picture there. */
async function onScreen(phone: Page, id: string): Promise<void> {
  await phone.bringToFront();
  await phone.waitForSelector(`#${id}`, { visible: true });
  const { top, bottom } = await phone.$eval(`#${id}`, (card) => card.getBoundingClientRect().toJSON() as DOMRect);
  assert.ok(top >= 0 && Math.floor(bottom) <= PHONE.height, `${id} is from ${top} to ${bottom}`);
  assert.equal(await phone.evaluate(() => document.documentElement.scrollWidth), PHONE.width);
  if (process.env.SCREENSHOTS) await phone.screenshot({ path: `${process.env.SCREENSHOTS}/phone-${id}.png` });
}

test("a borrower applies on her phone, logs in on her computer, and sees the decision on her phone", async (t) => {
  const own = await Ledgerlight.start(demo);
  const settings = { ...(JSON.parse(demo.read("extension.json")) as object), origins: [own.origin] };
  writeFileSync(demo.file("own.json"), JSON.stringify(settings));
  execFileSync("npm", ["run", "--silent", "--prefix", web, "extension", "--", "own.json", "own"], { cwd: demo.dir });
  const browser = await Browser.launch("chromium", demo, demo.file("own/chromium"));
  t.after(() => browser.driver.close());

  const phone = await browser.openApart("about:blank");
  await phone.setViewport(PHONE);
  await phone.setUserAgent({ userAgent: IPHONE });
  await phone.goto(own.origin);
  await onScreen(phone, "unsupported");
  await type(phone, "#applicant", "  ");
  await press(phone, "Get a link");
  await see(phone, "Please give your name.");
  await type(phone, "#applicant", "Ann Archer");
  await press(phone, "Get a link");
  await onScreen(phone, "link");
  await phone.reload();
  await onScreen(phone, "link");

  const computer = await browser.open(await phone.$eval("input#address", ({ value }) => value));
  await press(computer, "Continue on this computer");
  assert.doesNotMatch(await see(computer, "This loan is for Ann Archer."), /Confirm with my bank/);
  await look(computer, "computer-code");
  await onScreen(phone, "code");
  await type(phone, "#typed", "1");
  await press(phone, "Check the code");
  await see(phone, "That isn't the code.");
  await type(phone, "#typed", await textOf(computer, "#digits"));
  await press(phone, "Check the code");
  await onScreen(phone, "login");

  await press(computer, "Confirm with my bank");
  const flow = await browser.tab(FLOW);
  // The back end can't take the proof until the computer's page has been reloaded.
  own.site.settings.trust = "missing.json";
  await press(flow, "Agree and log in");
  await logIn(await browser.tab(BANK), "ann");
  await decide(flow, "Share");
  await see(computer, "Sending your details.");
  await computer.reload();
  await see(computer, "Sending your details.");
  own.site.settings.trust = "trust.json";
  await see(computer, "A loan officer will look at your application.");
  await onScreen(phone, "referred");
  await own.asOfficer(`/${/LL-\w+/.exec(await (await own.asOfficer("", "GET")).text())![0]}/approved`, "POST");
  await see(computer, "Your loan is approved.");
  await onScreen(phone, "approved");
  assert.deepEqual(browser.errors, []);
});
