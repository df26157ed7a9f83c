// The lender's page, from file://, with proofs that the command made.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { generateKeyPairSync } from "node:crypto";
import { copyFileSync, mkdirSync, readFileSync, utimesSync, writeFileSync } from "node:fs";
import { basename, join } from "node:path";
import { after, afterEach, before, describe, test } from "node:test";
import { pathToFileURL } from "node:url";

import type { Verified } from "blindnotary";
import type { Page } from "puppeteer-core";

import {
  BRANDS,
  Browser,
  choose,
  look,
  press,
  pressByKeyboard,
  quoting,
  reloads,
  see,
  textOf,
  textsOf,
  type,
} from "./browser.js";
import { Harbor } from "./harbor.js";
import { approving, type Demo, startDemo, stopAll, until, web } from "./stage.js";

const LOAN = "loan-1042";
const SAVINGS = `<!doctype html><html lang="en"><head>{skip}</head><body><header>{skip}</header><main>
  <h1 id="name">{skip}</h1><p>{skip}</p><p>{skip}</p><p>Savings, USD<br><b id="savings">{sum}</b></p>
  <h2>Recent activity</h2><table>{skip}</table></main></body></html>`.split(/\n */);
const OPEN = "your template doesn't say what the page must look like";
/** What release 0.1.0 made. */
const SAMPLES = join(web, "../crates/cli/tests/fixtures/v1");

/** A revocation list of another authority than the bank's. Once the page has read it, it refuses the bank for want of its own. */
const OTHER_LIST = `-----BEGIN X509 CRL-----
MIGWMEoCAQEwBQYDK2VwMBAxDjAMBgNVBAMMBW90aGVyFw0yNzAxMDcxMDM5MDJa
Fw0zNzAxMDQxMDM5MDJaoA4wDDAKBgNVHRQEAwIBATAFBgMrZXADQQA8chKKTX5r
lsOfUjGJLK0GUfCHOUYBrRtuMb5PvnE95AgaHX1M9r3JS1zT8oI6goAeypsXBuQF
uxNmfyni8TcM
-----END X509 CRL-----
`;

/** Gives the page `moveClock`, which its worker obeys too. */
const MOVABLE_CLOCK = `{
  const move = "(ms) => { const now = (self.realNow ??= Date.now); Date.now = () => now() + ms }";
  const obey = "addEventListener('message', ({ data }) => data.moved && (" + move + ")(data.moved));";
  window.Blob = class extends Blob {
    constructor(parts, options) { super([obey, ...parts], options) }
  };
  window.Worker = class extends Worker {
    constructor(url) {
      super(url);
      const now = Date.now;
      window.moveClock = (moved) => (this.postMessage({ moved }), void (Date.now = () => now() + moved));
    }
  };
}`;

/** Stored proofs of a template of version 1, and of 2. */
const [STORED_V1, STORED_V2] = [join(SAMPLES, "../v3-totals"), join(SAMPLES, "../v4-neighbours")];

let demo: Demo;
let account: string;

before(async () => {
  demo = await startDemo();
  const harbor = new Harbor(demo);
  const url = (path: string) => new URL(path, demo.bank).href;
  const common = ["--cacert", "ca.pem", "--bind", LOAN, "--resolve", `harbor.test:${demo.port}:127.0.0.1`];
  const allow = (flags: string[]) =>
    flags[0] === "--template" ? approving(demo.read(flags[1]!)).map((it) => `--allow=${it}`) : [];
  const prove = (name: string, ...flags: string[]) =>
    demo.run("prove", ...flags, ...allow(flags), ...common, "--will-review", "-o", `${name}.proof`);
  account = url("/account");
  prove("ann", account, "-b", await harbor.cookie("ann"), "--reveal", "#name", "--reveal", "#balance");
  prove("mallory", account, "-b", await harbor.cookie("mallory"), "--reveal", "#name");
  prove("login", url("/login"), "--reveal", "body");
  const lookalike = common.map((flag) => (flag === LOAN ? `${LOAN}\u3164\u202e" Met` : flag));
  demo.run("prove", url("/login"), "--reveal", "body", ...lookalike, "-o", "lookalike.proof");
  prove("unauthorized", url("/api/accounts"), "--reveal", "body");
  const bob = ["-b", await harbor.cookie("bob")];
  const boast = ["-H", "Accept-Language: 2,000,000.00", "--reveal", "request-header:accept-language"];
  const bounds = ["--at-least", "#balance=100", "--at-least", "#savings=90000"];
  prove("boast", account, ...bob, ...boast, ...bounds, "--reveal", "#branch");
  prove("slow", url("/account?size=200000"), ...bob, "--reveal", "css:#name", "--reveal-query", "size");
  const cookie = { Cookie: "session={{session}}" };
  const write = (name: string, template: object) =>
    writeFileSync(demo.file(`${name}.json`), JSON.stringify({ version: 4, ...template }));
  const amount = { type: "amount", like: "1234.56" };
  const savings = { url: account, headers: cookie, content_type: "text/html", outline: SAVINGS };
  write("bobs", {
    requests: [{ ...savings, url: `${account}?Income={{Income}}`, no_uploads: true }],
    holes: { Income: { shown: true } },
    fields: { sum: { ...amount, label: "Checking balance", at_least: "90000" } },
  });
  prove("bobs", "--template", "bobs.json", "--var", "Income=250000", ...bob);
  const accounts = [{ number: "{value}", type: "{value}", currency: "USD", balance: "{debt}" }];
  const json = { name: "{value}", branch: "{value}", transactions: "{skip}", accounts };
  const all = { take: "all", most: 4, end: { fewer_than: 5 } };
  for (const [name, list, test] of [
    ["each", all, { at_most: "100000" }],
    ["total", all, { sum_at_most: "100000" }],
    ["shown", all, { show: true }],
    ["first", { take: "some", most: 1 }, { at_most: "100000" }],
  ] as const) {
    write(name, {
      requests: [
        {
          url: url("/api/accounts"),
          headers: cookie,
          content_type: "application/json",
          json,
          no_skipped_debts: true,
          no_missing_rows: true,
          lists: { "/accounts": list },
        },
      ],
      fields: { debt: { ...amount, label: "Debt", ...test } },
    });
    prove(name, "--template", `${name}.json`, ...bob);
  }
  const { notary } = demo.run<Verified>(
    "verify",
    "ann.proof",
    "--inspect",
    "--url",
    account,
    "--trust",
    "trust.json",
    ...common.slice(0, 4),
  );

  mkdirSync(demo.file("old"));
  copyFileSync(demo.file("trust.json"), demo.file("old/trust.json"));
  const { token } = await harbor.session("ann");
  const api = ["--resolve", `api.harbor.test:${demo.port}:127.0.0.1`];
  prove("template", "--template", "harbor-app.json", "--var", `token=${token}`, ...api);
  writeFileSync(demo.file("stricter.json"), demo.read("harbor-app.json").replace("5000", "6000"));
  writeFileSync(demo.file("other-bank.json"), demo.read("harbor-app.json").replaceAll("harbor.test", "other.test"));
  writeFileSync(demo.file("broken.json"), demo.read("harbor-app.json").replace('"link"', '"lnk"'));
  copyFileSync(demo.file("bobs.json"), demo.file("part-1.proof"));
  const inputs = { least: { type: "integer", range: [1, 90000], label: "Least savings" } };
  write("open", { inputs, requests: [savings], fields: { sum: { ...amount, at_least: "{{least}}" } } });
  const { privateKey } = generateKeyPairSync("ed25519");
  writeFileSync(demo.file("key.pem"), privateKey.export({ type: "pkcs8", format: "pem" }));
  const { key } = demo.run<{ key: string }>("template", "sign", "open.json", "--key", "key.pem");
  demo.run("template", "fill", "open.json", "--value", "least=1", "-o", "filled.json");
  prove("filled", "--template", "filled.json", ...bob);
  writeFileSync(demo.file("changed.json"), demo.read("harbor-app.json").replace('"visit":', '"phone":'));
  demo.run("template", "sign", "changed.json", "--key", "key.pem");
  prove("changed", "--template", "changed.json", "--var", `token=${token}`, ...api);
  for (const name of ["visit", "tier"]) {
    demo.run(
      "template",
      "amend",
      "changed.json",
      `--ignore=/requests/0/json=${name}:{value}`,
      "--key=key.pem",
      `-o${name}.json`,
    );
  }
  const lacking = SAVINGS.map((line) =>
    line
      .replace("<h2>Recent activity</h2>", "")
      .replace("{skip}</h1>", "{holder}</h1>")
      .replace("{sum}</b>", "{skip}</b><i>Insured</i>"),
  );
  write("edited", {
    max_age: "1h",
    requests: [{ ...savings, outline: lacking }],
    fields: { holder: { type: "name", show: true } },
  });
  demo.run("template", "sign", "edited.json", "--key", "key.pem");
  prove("edited", "--template", "edited.json", ...bob);
  const own = ["harbor-app", "total", "shown", "stricter", "other-bank", "each", "first", "bobs"].flatMap((it) => [
    "--template",
    `${it}.json`,
  ]);
  makePage("own", "Ledgerlight=trust.json", "ca.pem", ...own, "--template-key", key, "--amend-key", demo.amend_key);
  demo.run("revoke", "--dir", ".", "--name", notary!, "--compromised-since", "always");
});

after(stopAll);

/** The address of a page that the demo or `makePage` made. */
function pageAt(name: string): string {
  return pathToFileURL(demo.file(`${name}.html`)).href;
}

/** Runs the command that a lender would. */
function makePage(name: string, fleet: string, authority = "ca.pem", ...more: string[]): string {
  const flags = [
    ...more,
    "--allow-open-template",
    "--fleet",
    fleet,
    "--test-authority",
    authority,
    "-o",
    `${name}.html`,
  ];
  execFileSync("npm", ["run", "--silent", "--prefix", web, "lender", "--", ...flags], { cwd: demo.dir, stdio: "pipe" });
  return pageAt(name);
}

/** A file's name, and its bytes in Base64. */
type Content = readonly [string, string];

function contentOf(name: string): Content {
  return [basename(name), readFileSync(demo.file(name), "base64")];
}

/** Runs in the page. Each drop comes just after the page has begun to check the one before. */
async function sendDrops(target: Element, drops: Content[][]): Promise<void> {
  for (const files of drops) {
    const dataTransfer = new DataTransfer();
    for (const [name, text] of files) {
      dataTransfer.items.add(new File([Uint8Array.from(atob(text), (byte) => byte.charCodeAt(0))], name));
    }
    target.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true, cancelable: true }));
    await new Promise((resolve) => setTimeout(resolve));
  }
}

/** Drops files on an element, as the desktop would. */
function drop(page: Page, selector: string, ...names: string[]): Promise<void> {
  return page.$eval(selector, sendDrops, [names.map(contentOf)]);
}

/** Waits for the verdict's heading, and checks that only "Met" is ever green. */
async function verdict(page: Page, heading: string): Promise<string> {
  // All is read at one moment, since the page checks again once it has examined a new file.
  const read = (heading: string) =>
    new RegExp(`^${heading}$`, "m").test(document.body.innerText)
      ? { greens: document.querySelectorAll(".good").length, text: document.getElementById("result")!.innerText }
      : undefined;
  const { greens, text } = await until(`“${heading}”`, () => page.evaluate(read, heading)).catch(quoting(page));
  assert.equal(greens, heading === "Met" ? 1 : 0);
  return text;
}

for (const brand of BRANDS) {
  describe(brand, () => {
    let browser: Browser;
    before(async () => (browser = await Browser.launch(brand, demo)));
    afterEach(() => browser.closeApart());
    after(async () => {
      await browser.driver.close();
      assert.deepEqual(browser.errors, []);
    });

    async function open(form: string, proof: string, address = pageAt("own")): Promise<Page> {
      const page = await browser.openApart(address);
      await type(page, "#form", form);
      await choose(page, "#proof", demo.file(`${proof}.proof`));
      await type(page, "#bind", ` ${LOAN}\u200b `);
      return page;
    }

    /** Most of these proofs show a part of the page, which the officer accepts unless `isStrict`. */
    async function openAccount(proof = "ann", isStrict = false): Promise<Page> {
      const page = await open("url", proof);
      if (!isStrict) await page.$eval("#allowV1Template", (box) => (box as HTMLElement).click());
      await type(page, "#url", account);
      await type(page, "#details", "#name\n");
      return page;
    }

    /** Sees the refusal of what no template of version 2 describes, and then accepts it as a stored proof. */
    async function acceptAsStored(page: Page, why: string): Promise<void> {
      const text = await verdict(page, `Not met: ${why}`);
      assert.match(text, /Get a template[^]*ask for a new proof that is made with it/);
      assert.doesNotMatch(text, /--\w/);
      await pressByKeyboard(page, "More settings");
      await press(page, "Accept a stored proof");
    }

    test("a template is met, or not met and why", async () => {
      const page = await open("template", "template");
      await verdict(page, "Add the template");
      await drop(page, "h1", "harbor-app.json");
      await verdict(page, "Not used: harbor-app.json");
      await drop(page, "#template", "harbor-app.json");
      assert.match(
        await verdict(page, "Met"),
        /Account holder\s+Ann Archer\s+Checking balance, USD\s+Is at least 5,000\.00/,
      );
      assert.match(await textOf(page, ".facts"), /Chosen by the borrower[^]*token: [^]*Connection\s+TLS 1\.2/);
      await look(page, `${brand}-lender-met`);
      await pressByKeyboard(page, "More settings");
      await press(page, "Require TLS 1.3");
      assert.doesNotMatch(await verdict(page, "Not met: it didn't use TLS 1.3"), /--\w/);
      await look(page, `${brand}-lender-settings`);
      await press(page, "Require TLS 1.3");
      for (const [template, heading] of [
        ["other-bank.json", "Not met: it is from another bank"],
        ["broken.json", "It couldn't be checked"],
        ["stricter.json", "Not met: it was made for another template"],
      ] as const) {
        await choose(page, "#template", demo.file(template));
        await verdict(page, heading);
        await look(page, `${brand}-lender-${template}`);
      }
      await choose(page, "#template", demo.file("harbor-app.json"));
      await type(page, "#bind", "loan-7");
      await verdict(page, "Not met: it doesn't have this application's reference");
      await type(page, "#bind", LOAN);
      await choose(page, "#proof", demo.file("ann.proof"));
      await see(page, /^Not met/m);
    });

    test("a template that leaves part of the page unread is met only while that is accepted", async () => {
      // The template allows a day, so the page's clock is set to just after the proof was made.
      const at = Date.parse("2027-01-10T02:00:00Z");
      const page = await openStored(join(SAMPLES, "../v6-release"), "drafted.proof", "drafted.json", "loan-1", at);
      assert.match(await verdict(page, "Met"), /Weaker than usual[^]*could stand there unseen/);
      await pressByKeyboard(page, "More settings");
      await press(page, "Accept a template that leaves");
      assert.doesNotMatch(await verdict(page, "Not met: your template leaves part of the page unread"), /--\w/);
    });

    test("a template that the borrower wrote is never met, and the lender's signed one is", async () => {
      for (const address of [pageAt("lender"), makePage("bare", "Ledgerlight=old/trust.json")]) {
        const page = await open("template", "bobs", address);
        await choose(page, "#template", demo.file("bobs.json"));
        assert.match(await verdict(page, "It couldn't be checked"), /isn't known to be yours/);
      }
      const page = await open("template", "template", pageAt("lender"));
      await choose(page, "#template", demo.file("harbor-app.json"));
      await verdict(page, "Met");
      await choose(page, "#template", demo.file("stricter.json"));
      assert.match(await verdict(page, "It couldn't be checked"), /changed since it was signed/);
    });

    test("a signed template with values that the borrower may have filled in isn't green", async () => {
      const page = await open("template", "filled");
      await choose(page, "#template", demo.file("filled.json"));
      assert.match(await verdict(page, "Compare these values with the application"), /Least savings: 1/);
    });

    test("one address has the command's defaults, and each unmet one is named", async () => {
      const page = await openAccount("ann", true);
      await acceptAsStored(page, "it shows only a part of the page");
      assert.match(await verdict(page, "Met"), /For testing only[^]*Ann Archer[^]*loan-1042/);
      await look(page, `${brand}-lender-url`);
      for (const [input, wrong, why] of [
        ["#bind", "loan-7", "it doesn't have this application's reference"],
        ["#bind", "", "it doesn't have this application's reference"],
        ["#url", "https://other.test/account", "it is from another bank"],
        ["#url", `${account}s`, "it is of another page"],
        ["#details", "#savings", "it doesn't show what you need"],
        ["#details", "#balance >= 20000", "it doesn't show what you need"],
        ["#status", "403", "the bank answered with an error"],
      ] as const) {
        const right = await page.$eval(input, (element) => (element as HTMLInputElement).value);
        await type(page, input, wrong);
        assert.doesNotMatch(await verdict(page, `Not met: ${why}`), /Ann Archer|--\w/);
        await type(page, input, right);
        await verdict(page, "Met");
      }
    });

    test("a changed page is met only with its author's amendment of every new name", async () => {
      const page = await open("template", "changed");
      await choose(page, "#template", demo.file("changed.json"));
      const text = await verdict(page, "The bank has changed its page");
      assert.match(text, /Page 1 has a new entry at its top: "visit", which is a text or a number/);
      assert.doesNotMatch(text, /--\w|Ann Archer/);
      await look(page, `${brand}-lender-changed`);
      writeFileSync(demo.file("unsigned.json"), demo.read("tier.json").replace("tier", "visit"));
      await choose(page, "#amendments", demo.file("unsigned.json"));
      assert.match(await verdict(page, "It couldn't be checked"), /changed since it was signed/);
      await press(page, "Take out these amendments");
      await choose(page, "#amendments", demo.file("visit.json"));
      await verdict(page, "Met");
      await drop(page, "#amendments", "tier.json");
      await see(page, "visit.json, tier.json");
      assert.match(await verdict(page, "Met"), /Ann Archer[^]*Changes of the page\s+Page 1 has a new entry/);
      await look(page, `${brand}-lender-amended`);
    });

    test("an officer accepts edits in turn with the online key, and the proof doesn't expire meanwhile", async () => {
      const page = await browser.openApart("about:blank");
      await page.evaluateOnNewDocument(MOVABLE_CLOCK);
      const give = async (tab = page) => {
        await tab.goto(pageAt("own"));
        await choose(tab, "#proof", demo.file("edited.proof"));
        await choose(tab, "#template", demo.file("edited.json"));
        await type(tab, "#bind", LOAN);
      };
      await give();
      await verdict(page, "The bank has changed its page");
      assert.deepEqual(await textsOf(page, ".change :is(del, ins)"), ["Insured", "Recent activity"]);
      await choose(page, "#key", demo.file("template.key"));
      await press(page, "Accept");
      await see(page, "wasn't built to take amendments from the key template.key");
      await choose(page, "#key", demo.file("amend.key"));
      await press(page, "Accept");
      await see(page, "Changes that you have accepted: 1");
      await look(page, `${brand}-lender-edits`);
      await page.evaluate("moveClock(2 * 3600_000)");
      await press(page, "Accept");
      assert.match(await verdict(page, "Met"), /Its age is judged as of/);

      await give();
      await verdict(page, "Met");
      await press(page, "Changes that you have accepted: 2");
      await look(page, `${brand}-lender-accepted`);
      const second = await page.browserContext().newPage();
      await give(second);
      await verdict(second, "Met");
      // With its clock stopped, only news of the withdrawal can have this tab look again.
      await second.evaluate("{ const now = Date.now(); Date.now = () => now }");
      await page.bringToFront();
      await press(page, "Withdraw");
      assert.match(await verdict(page, "The bank has changed its page"), /Your key for amendments/);
      await second.bringToFront();
      await verdict(second, "The bank has changed its page");
    });

    test("a built-in template can be amended by its own signer, and not by whoever signs a copy", async () => {
      const { privateKey } = generateKeyPairSync("ed25519");
      writeFileSync(demo.file("borrower.pem"), privateKey.export({ type: "pkcs8", format: "pem" }));
      demo.run("template", "sign", "changed.json", "--key=borrower.pem", "-ocopy.json");
      demo.run(
        "template",
        "amend",
        "copy.json",
        "--ignore=/requests/0/json=visit:{value}",
        "--key=borrower.pem",
        "-oself.json",
      );
      const address = makePage("keyless", "Ledgerlight=old/trust.json", "ca.pem", "--template", "changed.json");
      const page = await open("template", "changed", address);
      await choose(page, "#template", demo.file("copy.json"));
      await choose(page, "#amendments", demo.file("self.json"));
      assert.match(await verdict(page, "It couldn't be checked"), /didn't sign the template/);

      const honest = await open("template", "changed", address);
      await choose(honest, "#template", demo.file("changed.json"));
      await choose(honest, "#amendments", demo.file("visit.json"));
      await verdict(honest, "Met");
    });

    /** A proof that an earlier release made, with its template. */
    async function openStored(folder: string, proof: string, template: string, bind: string, at = 0): Promise<Page> {
      const [fleet, own] = [`Old=${join(folder, "trust.json")}`, join(folder, template)];
      const page = await browser.openApart(makePage("stored", fleet, join(folder, "ca.pem"), "--template", own));
      if (at) {
        await page.evaluateOnNewDocument(MOVABLE_CLOCK);
        await page.reload();
        await until("the page's clock", () => page.evaluate(`moveClock(${at - Date.now()}), true`));
      }
      await choose(page, "#proof", join(folder, proof));
      await choose(page, "#template", own);
      await type(page, "#bind", bind);
      return page;
    }

    test("a stored proof of version 1 is met only if the officer accepts it as that", async () => {
      const page = await openStored(STORED_V1, "page.proof", "template.json", "l");
      await acceptAsStored(page, OPEN);
      assert.match(await verdict(page, "Met"), /At least 5,000\s+\(the total of/);
    });

    test("a stored total of version 2 is met only if the officer takes the risk, and then with a caution", async () => {
      const page = await openStored(STORED_V2, "list.proof", "list.json", "loan 7");
      const text = await verdict(page, "Not met: a true page can get this wrong");
      assert.match(text, /genuine, but not valid[^]*rests on a sum/);
      assert.doesNotMatch(text, /--\w/);
      await pressByKeyboard(page, "More settings");
      await press(page, "Accept totals");
      assert.match(await verdict(page, "Met"), /Don't lend on this proof alone/);
    });

    test("a bound on each of several amounts doesn't read as one on their total", async () => {
      const page = await open("template", "each");
      await choose(page, "#template", demo.file("each.json"));
      assert.match(await verdict(page, "Met"), /Beside “Debt”\s+currency: USD/);
      assert.deepEqual(await textsOf(page, ".field"), ["DebtIs at most 100,000.00, in all rows, which are 1 to 4"]);
      for (const [name, words] of [
        ["total", /^DebtTotals at most 100,000\.00/],
        ["shown", /^Debt312\.40\s90000\.00$/],
      ] as const) {
        const other = await open("template", name);
        await choose(other, "#template", demo.file(`${name}.json`));
        await verdict(other, "Met");
        assert.match((await textsOf(other, ".field")).join(), words);
      }
    });

    test("nor does a bound on one of them", async () => {
      const page = await open("template", "first");
      await choose(page, "#template", demo.file("first.json"));
      await verdict(page, "Met");
      assert.deepEqual(await textsOf(page, ".field"), [
        "DebtIs at most 100,000.00, in one row (picked by the borrower)",
      ]);
    });

    test("a login page is never green", async () => {
      const page = await openAccount("login");
      await verdict(page, "Not met: it is of another page");
      await type(page, "#url", demo.bank);
      await verdict(page, "Not met: it doesn't show what you need");
      await type(page, "#details", "");
      await verdict(page, "Genuine, but no detail was asked for");
    });

    test("an inspection is never green, and takes an address for a server", async () => {
      const page = await open("inspect", "ann");
      await verdict(page, "Genuine, but not checked");
      await look(page, `${brand}-lender-inspect`);
      await type(page, "#server", "other.test");
      await verdict(page, "Not met: it is from another bank");
      await type(page, "#server", " https://Harbor.test/login");
      assert.match(await verdict(page, "Genuine, but not checked"), /Cookie: session=\s*\d+ hidden/);
    });

    test("a trust file that comes with a proof is never used", async () => {
      const page = await browser.openApart(pageAt("lender"));
      await look(page, `${brand}-lender-empty`);
      await type(page, "#form", "inspect");
      for (const target of ["h1", "#proof", "#trust"]) {
        await drop(page, target, "ann.proof", "old/trust.json");
        await verdict(page, "Not used: trust.json");
        await look(page, `${brand}-lender-unused`);
        await pressByKeyboard(page, "Leave it out");
        await verdict(page, "Genuine, but not checked");
      }
    });

    test("the page names its fleet, and no file makes it accept another's proof", async () => {
      const page = await open("inspect", "ann", makePage("other", `</script>Old=${join(SAMPLES, "trust.json")}`));
      await see(page, "Fleet </script>Old, with its trust file of an unknown date.");
      await verdict(page, "Not genuine");
      await choose(page, "#trust", demo.file("old/trust.json"));
      assert.match(await verdict(page, "It couldn't be checked"), /of another fleet, and this page accepts only/);
      await look(page, `${brand}-lender-other-fleet`);
      assert.match(
        await verdict(await openAccount(), "Met"),
        /Fleet Ledgerlight, with its trust file of \w+ \d+, 2\d+/,
      );
      await verdict(
        await open("inspect", "ann", pathToFileURL(join(web, "dist/lender/index.html")).href),
        "This page knows no fleet yet",
      );
    });

    test("an older trust file can't undo a revocation that the page was built with", async () => {
      const page = await open("inspect", "ann", makePage("later", "Ledgerlight=trust.json"));
      await choose(page, "#trust", demo.file("old/trust.json"));
      await pressByKeyboard(page, "More settings");
      await see(page, /Newer trust file\s+trust\.json/);
      assert.match(await verdict(page, "Not genuine"), /no longer stands behind/);
    });

    test("a later trust file takes the verdict away until it is used, and then a revoked notary fails", async () => {
      const page = await openAccount();
      await verdict(page, "Met");
      await drop(page, "h1", "trust.json");
      await verdict(page, "Not used: trust.json");
      await drop(page, "#trust", "trust.json");
      assert.match(await verdict(page, "Not genuine"), /no longer stands behind/);
    });

    test("no file that may revoke something is dropped in silence", async () => {
      const page = await openAccount();
      await verdict(page, "Met");
      await drop(page, "h1", "ca.pem");
      await drop(page, "#trust", "old/trust.json");
      await verdict(page, "Not used: ca.pem");
      await pressByKeyboard(page, "Leave it out");
      await verdict(page, "Met");
      await drop(page, "#crl", "ca.pem", "client.toml");
      await verdict(page, "It couldn't be checked");
    });

    test("a trust file under another name is used if it is dropped on its box, and else is in the way", async () => {
      writeFileSync(demo.file("trust.json.txt"), demo.read("trust.json"));
      const page = await openAccount();
      await drop(page, "h1", "trust.json.txt");
      await drop(page, "h1", "ann.proof");
      await verdict(page, "Not used: trust.json.txt");
      await drop(page, "#trust", "trust.json.txt");
      assert.match(await verdict(page, "Not genuine"), /no longer stands behind/);
    });

    test("a dropped file stays in the way though a list of its name was added before", async () => {
      const page = await openAccount();
      await choose(page, "#crl", demo.file("ca.pem"));
      await drop(page, "h1", "ca.pem");
      await choose(page, "#crl", demo.file("client.toml"));
      await verdict(page, "Not used: ca.pem");
    });

    test("a dropped file stays in the way of a namesake in a box, and of starting again", async () => {
      const page = await openAccount();
      await drop(page, "h1", "trust.json");
      await choose(page, "#trust", demo.file("old/trust.json"));
      await see(page, "Also heeding the revocations in trust.json");
      await verdict(page, "Not used: trust.json");
      await press(page, "Start again");
      await until("empty boxes", async () => (await textsOf(page, ".filled")).length === 0);
      await verdict(page, "Not used: trust.json");
      await choose(page, "#trust", demo.file("trust.json"));
      await see(page, /^Add the proof/m);
    });

    test("a dropped list stays in the way if it is put in another box than its own", async () => {
      writeFileSync(demo.file("other.crl"), OTHER_LIST);
      const page = await openAccount();
      await drop(page, "h1", "other.crl");
      await choose(page, "#proof", demo.file("other.crl"));
      await choose(page, "#trust", demo.file("other.crl"));
      await choose(page, "#proof", demo.file("ann.proof"));
      await choose(page, "#trust", demo.file("old/trust.json"));
      await see(page, "Also heeding the revocations in trust.json");
      await verdict(page, "Not used: other.crl");
      await choose(page, "#crl", demo.file("other.crl"));
      await verdict(page, "Not genuine");
    });

    test("a list that goes straight into another box doesn't vanish with that box's next file", async () => {
      writeFileSync(demo.file("other.pem"), OTHER_LIST);
      writeFileSync(demo.file("other.der"), Buffer.from(OTHER_LIST.replace(/-.*-/g, ""), "base64"));
      writeFileSync(demo.file("other.txt"), Buffer.from(`\ufeff${OTHER_LIST}`, "utf16le"));
      for (const [box, list, next] of [
        ["#trust", "other.pem", "old/trust.json"],
        ["#proof", "other.der", "ann.proof"],
        ["#template", "other.txt", "harbor-app.json"],
      ] as const) {
        const page = await openAccount();
        await drop(page, box, list);
        await verdict(page, `Not used: ${list}`);
        await choose(page, box, demo.file(next));
        await choose(page, "#crl", demo.file(list));
        await see(page, /^(Not genuine|It couldn't be checked)$/m);
      }
    });

    test("a file of an unknown form that leaves a box holds back the verdict, and a proof or a template doesn't", async () => {
      writeFileSync(demo.file("list.p7b"), OTHER_LIST.replaceAll("X509 CRL", "PKCS7"));
      for (const [box, own, other] of [
        ["#template", "harbor-app.json", "broken.json"],
        ["#proof", "template.proof", "ann.proof"],
        ["#trust", "old/trust.json", "old/trust.json"],
      ] as const) {
        const page = await open("template", "template");
        await choose(page, "#template", demo.file("harbor-app.json"));
        writeFileSync(demo.file("statement.pdf"), "%PDF-1.7");
        for (const name of [other, "statement.pdf", own]) await choose(page, box, demo.file(name));
        await verdict(page, "Met");
        for (const name of ["list.p7b", own]) await choose(page, box, demo.file(name));
        await verdict(page, "Not used: list.p7b");
        await pressByKeyboard(page, "Leave it out");
        await verdict(page, "Met");
      }
      const page = await open("template", "ann");
      await choose(page, "#template", demo.file("list.p7b"));
      await type(page, "#form", "inspect");
      await verdict(page, "Not used: list.p7b");
    });

    test("a reload forgets no trust file and no list, but for lists that were taken out", async () => {
      writeFileSync(demo.file("other.crl"), OTHER_LIST);
      const page = await open("inspect", "ann");
      const checkAfterReload = async (heading: string) => {
        await reloads(page, () => page.evaluate(() => void setTimeout(() => location.reload())));
        await type(page, "#form", "inspect");
        await choose(page, "#proof", demo.file("ann.proof"));
        return verdict(page, heading);
      };
      await choose(page, "#crl", demo.file("other.crl"));
      await verdict(page, "Not genuine");
      assert.match(await checkAfterReload("Not genuine"), /covered by none of the given revocation lists/);
      await pressByKeyboard(page, "Take out these lists");
      await verdict(page, "Genuine, but not checked");
      await checkAfterReload("Genuine, but not checked");
      await choose(page, "#trust", demo.file("trust.json"));
      await see(page, "Also heeding the revocations in trust.json");
      assert.match(await checkAfterReload("Not genuine"), /no longer stands behind/);
    });

    test("a page that is rebuilt with another trust file forgets no added revocation", async () => {
      const trust = JSON.parse(demo.read("old/trust.json")) as object;
      writeFileSync(demo.file("redated.json"), JSON.stringify({ ...trust, issued: "2020-01-01T00:00:00Z" }));
      const page = await open("inspect", "ann", makePage("rebuilt", "Ledgerlight=old/trust.json"));
      await choose(page, "#trust", demo.file("trust.json"));
      await see(page, "Also heeding the revocations in trust.json");
      makePage("rebuilt", "Ledgerlight=redated.json");
      await reloads(page, () => page.evaluate(() => void setTimeout(() => location.reload())));
      await see(page, /with its trust file of \w+ \d+, 20(19|20)/);
      await type(page, "#form", "inspect");
      await choose(page, "#proof", demo.file("ann.proof"));
      assert.match(await verdict(page, "Not genuine"), /no longer stands behind/);
    });

    test("a trust file in the box for lists holds back the verdict until it is in its own", async () => {
      const page = await open("inspect", "ann");
      await choose(page, "#crl", demo.file("trust.json"));
      await verdict(page, "Not used: trust.json");
      await choose(page, "#trust", demo.file("trust.json"));
      assert.match(await verdict(page, "Not genuine"), /no longer stands behind/);
    });

    test("a damaged trust file holds back the verdict after a reload, and a proof doesn't", async () => {
      writeFileSync(demo.file("cut.json"), demo.read("trust.json").slice(0, -20));
      const page = await open("inspect", "ann");
      await choose(page, "#trust", demo.file("cut.json"));
      await verdict(page, "It couldn't be checked");
      // The file is stored before the next verdict.
      await type(page, "#bind", LOAN);
      await verdict(page, "It couldn't be checked");
      await reloads(page, () => page.evaluate(() => void setTimeout(() => location.reload())));
      await type(page, "#form", "inspect");
      await choose(page, "#proof", demo.file("ann.proof"));
      await verdict(page, "Not used: cut.json");
      await pressByKeyboard(page, "Leave it out");
      await verdict(page, "Genuine, but not checked");
    });

    test("a list or a trust file that is added in another tab counts here too", async () => {
      writeFileSync(demo.file("other.crl"), OTHER_LIST);
      for (const [box, name, why] of [
        ["#crl", "other.crl", /covered by none/],
        ["#trust", "trust.json", /no longer stands behind/],
      ] as const) {
        const page = await open("inspect", "ann");
        await verdict(page, "Genuine, but not checked");
        // With its clock stopped, the page never checks again by itself.
        await page.evaluate("{ const now = Date.now(); void (Date.now = () => now) }");
        const other = await page.browserContext().newPage();
        await other.goto(pageAt("own"));
        await type(other, "#form", "inspect");
        await choose(other, "#proof", demo.file("ann.proof"));
        await choose(other, box, demo.file(name));
        await verdict(other, "Not genuine");
        await page.bringToFront();
        assert.match(await verdict(page, "Not genuine"), why);
        await choose(page, "#proof", demo.file("ann.proof"));
        assert.match(await verdict(page, "Not genuine"), why);
      }
    });

    test("a dropped proof under another name is used once it is in its box", async () => {
      copyFileSync(demo.file("ann.proof"), demo.file("ann.proof.bin"));
      const page = await openAccount();
      await drop(page, "h1", "ann.proof.bin");
      await verdict(page, "Not used: ann.proof.bin");
      await choose(page, "#proof", demo.file("ann.proof.bin"));
      await verdict(page, "Met");
    });

    test("a list of revoked certificates stays until the officer takes it out", async () => {
      const page = await openAccount();
      await pressByKeyboard(page, "More settings");
      for (const name of ["ca.pem", "client.toml"]) await choose(page, "#crl", demo.file(name));
      await see(page, /Revoked certificates\s+ca\.pem, client\.toml/);
      await verdict(page, "It couldn't be checked");
      await pressByKeyboard(page, "Take out these lists");
      await verdict(page, "Met");
      await choose(page, "#crl", demo.file("ca.pem"));
      await press(page, "Start again");
      await see(page, /^Add the proof/m);
      await see(page, /Revoked certificates\s+ca\.pem/);
    });

    test("a list that has changed on disk can be added again, and both versions count", async () => {
      for (const [first, outcome] of [
        [OTHER_LIST, /^Not genuine$/m],
        ["# Fetching failed\n", /is not in PEM/],
      ] as const) {
        const page = await openAccount();
        await pressByKeyboard(page, "More settings");
        writeFileSync(demo.file("daily.crl"), first);
        await choose(page, "#crl", demo.file("daily.crl"));
        await see(page, outcome);
        writeFileSync(demo.file("daily.crl"), `# Fetched again\n${OTHER_LIST}`);
        utimesSync(demo.file("daily.crl"), 0, 0);
        await choose(page, "#crl", demo.file("daily.crl"));
        await see(page, /daily\.crl, daily\.crl/);
        await see(page, outcome);
      }
    });

    test("no later file undoes a revocation that was added, nor does starting again", async () => {
      const page = await browser.openApart(pageAt("own"));
      await choose(page, "#trust", demo.file("trust.json"));
      for (const name of ["ca.pem", "old/trust.json"]) await choose(page, "#trust", demo.file(name));
      await verdict(page, "Not used: ca.pem");
      await pressByKeyboard(page, "Leave it out");
      for (let applicant = 0; applicant < 2; applicant++) {
        await type(page, "#form", "inspect");
        await choose(page, "#proof", demo.file("ann.proof"));
        assert.match(await verdict(page, "Not genuine"), /no longer stands behind/);
        await press(page, "Start again");
        await see(page, /^Add the proof/m);
      }
      await see(page, "Also heeding the revocations in trust.json");
    });

    test("a proof whose bank's certificate is refused says so, and isn't called damaged", async () => {
      const page = await openAccount();
      await pressByKeyboard(page, "More settings");
      writeFileSync(demo.file("other.crl"), OTHER_LIST);
      await choose(page, "#crl", demo.file("other.crl"));
      const text = await verdict(page, "Not genuine");
      assert.doesNotMatch(text, /damaged/);
      assert.match(text, /certificate is covered by none of the given revocation lists/);
    });

    test("the date in an added trust file doesn't silence the warning of age", async () => {
      const trust = JSON.parse(demo.read("old/trust.json")) as object;
      writeFileSync(demo.file("aged.json"), JSON.stringify({ ...trust, issued: "2020-01-01T00:00:00Z" }));
      writeFileSync(demo.file("forged.json"), JSON.stringify({ ...trust, issued: "2999-01-01T00:00:00Z" }));
      const page = await open("inspect", "ann", makePage("aged", "Ledgerlight=aged.json"));
      await choose(page, "#trust", demo.file("forged.json"));
      await see(page, "forged.json, which claims to be of");
      assert.match(await verdict(page, "Genuine, but not checked"), /This page's trust file is \d+ days old/);
      assert.doesNotMatch(await verdict(await openAccount(), "Met"), /days old/);
    });

    test("a proof's age moves on, and its green verdict goes once it is too old", async () => {
      const page = await browser.openApart("about:blank");
      await page.evaluateOnNewDocument(MOVABLE_CLOCK);
      await page.goto(pageAt("own"));
      await choose(page, "#proof", demo.file("template.proof"));
      await choose(page, "#template", demo.file("harbor-app.json"));
      await type(page, "#bind", LOAN);
      await verdict(page, "Met");
      await page.evaluate("moveClock(5 * 3600_000)");
      await see(page, /Made\s+5 hours ago/);
      await page.evaluate("moveClock(25 * 3600_000)");
      await verdict(page, "Not met: it is too old");
    });

    test("a changed, cut or empty proof isn't genuine, and a wrong file is the lender's own trouble", async () => {
      const forged = readFileSync(demo.file("ann.proof"));
      forged.write("9", forged.indexOf("12345.67"));
      for (const [name, bytes] of Object.entries({ empty: "", cut: forged.subarray(0, 999), forged })) {
        writeFileSync(demo.file(`${name}.proof`), bytes);
        const page = await openAccount(name);
        assert.doesNotMatch(await verdict(page, "Not genuine"), /Ann Archer/);
        await look(page, `${brand}-lender-forged`);
        await choose(page, "#trust", demo.file("ca.pem"));
        await verdict(page, "It couldn't be checked");
      }
    });

    test("an error page is not met, and an inspection says what it is", async () => {
      const page = await openAccount("unauthorized");
      await type(page, "#url", new URL("/api/accounts", account).href);
      await verdict(page, "Not met: the bank answered with an error");
      await type(page, "#form", "inspect");
      assert.match(await verdict(page, "Genuine, but not checked"), /This is an error or a redirect/);
    });

    test("a reference can't pass for the officer's by characters that show nothing", async () => {
      const page = await open("inspect", "lookalike");
      const text = await verdict(page, "Not met: it doesn't have this application's reference");
      assert.match(text, /loan-1042U\+3164U\+202E" Met/);
    });

    test("only what was asked for stands under Met", async () => {
      const page = await openAccount("boast", true);
      await type(page, "#headers", "Accept-Language");
      await type(page, "#details", "#balance >= 100");
      await acceptAsStored(page, "an amount needs a template");
      await verdict(page, "Met");
      assert.deepEqual(await textsOf(page, ".field"), ["#balanceAt least 100"]);
      await type(page, "#details", "#balance >= 5.000");
      assert.match(await verdict(page, "It couldn't be checked"), /can separate thousands/);
    });

    test("what the borrower wrote never passes for the bank's", async () => {
      const page = await open("inspect", "boast");
      const fields = () => textsOf(page, ".field");
      await verdict(page, "Genuine, but not checked");
      assert.match((await fields()).join("\n"), /not from the bank2,000,000\.00/);
      await choose(page, "#proof", demo.file("bobs.proof"));
      await see(page, "250000");
      const bound = "Is at least 90,000.00";
      const income = "IncomeFrom the request, not from the bank250000";
      assert.deepEqual(await fields(), [income, `${SAVINGS[1]}, if 1234.56 is spelled 1234.56${bound}`]);
      await type(page, "#form", "template");
      await choose(page, "#template", demo.file("bobs.json"));
      await verdict(page, "Met");
      assert.deepEqual(await fields(), [income, `Checking balance${bound}`]);
    });

    test("a file that is named like a proof is a proof, wherever it lands", async () => {
      const page = await open("template", "template");
      await choose(page, "#template", demo.file("harbor-app.json"));
      await verdict(page, "Met");
      for (const box of ["#template", "#trust"]) {
        await drop(page, box, "part-1.proof");
        await verdict(page, "Not genuine");
        await drop(page, box, "bobs.proof");
        await verdict(page, "Not met: it is from another bank");
      }
    });

    test("a drop that brings no file doesn't pass for a check of it", async () => {
      const page = await openAccount();
      await verdict(page, "Met");
      // A link to an attachment, as web mail gives.
      await drop(page, "h1");
      await verdict(page, "Add the proof");
    });

    test("a slow proof's verdict never stands for a later file", async () => {
      const page = await openAccount("slow");
      await type(page, "#details", "css:#name");
      await type(page, "#url", `${account}?size=200000`);
      await verdict(page, "Met");
      await page.evaluate(`window.greens = 0;
        new MutationObserver(() => (greens += document.querySelectorAll(".good").length))
          .observe(document.querySelector("#result"), { childList: true })`);
      const files = ["slow.proof", "login.proof"].map((name) => [contentOf(name)]);
      await page.$eval("h1", sendDrops, files);
      await verdict(page, "Not met: it is of another page");
      assert.equal(await page.evaluate("greens"), 0);
    });

    test("a session of release 0.1.0 comes with its caution, and isn't recent", async () => {
      const old = makePage("old", `Old=${join(SAMPLES, "trust.json")}`, join(SAMPLES, "ca.pem"));
      const page = await open("inspect", "ann", old);
      await choose(page, "#proof", join(SAMPLES, "page.proof"));
      await see(page, "Hiro Lindqvist");
      assert.match(await verdict(page, "Genuine, but not checked"), /Weaker than usual[^]*of release 0\.1\.0/);
      await type(page, "#age", "1h");
      await verdict(page, "Not met: it is (too old|dated ahead of this computer's clock)");
    });

    async function openMet(): Promise<Page> {
      const page = await open("template", "template");
      await choose(page, "#template", demo.file("harbor-app.json"));
      await verdict(page, "Met");
      return page;
    }

    test("each part's heading counts all that is hidden below it", async () => {
      const page = await openMet();
      const parts = (await textsOf(page, ".exchange section")).filter((text) => /\d hidden/.test(text));
      assert.ok(parts.some((text) => text.startsWith("The response's headers")));
      for (const text of parts) assert.doesNotMatch(text, /nothing hidden|⟦/);
      await press(page, "The page at");
      await look(page, `${brand}-lender-exchange`);
    });

    test("an amendment or another fleet's trust file can be taken out, and then blocks nothing", async () => {
      const page = await openMet();
      await pressByKeyboard(page, "More settings");
      for (const [box, file, button] of [
        ["#amendments", demo.file("visit.json"), "Take out these amendments"],
        ["#trust", join(SAMPLES, "trust.json"), "Take out this trust file"],
      ] as const) {
        await choose(page, box, file);
        await verdict(page, "It couldn't be checked");
        await look(page, `${brand}-lender-take-out`);
        await press(page, button);
        await verdict(page, "Met");
      }
      await choose(page, "#trust", demo.file("trust.json"));
      await see(page, "Also heeding the revocations in trust.json");
      await until("a heeded file to lose its button", async () => !/Take out this trust/.test(await textOf(page)));
    });

    test("an amendment leaves with its template", async () => {
      const page = await open("template", "template");
      await choose(page, "#template", demo.file("changed.json"));
      await choose(page, "#amendments", demo.file("visit.json"));
      await choose(page, "#template", demo.file("harbor-app.json"));
      await verdict(page, "Met");
    });

    test("whatever was taken for the proof doesn't block the next one", async () => {
      const page = await openMet();
      const picture = readFileSync(join(web, "extension/icon.png"));
      for (const [name, bytes] of Object.entries({ "picture.png": picture, empty: "", "page.html": "<p>Hello" })) {
        writeFileSync(demo.file(name), bytes);
        await choose(page, "#proof", demo.file(name));
        await verdict(page, "Not genuine");
        await choose(page, "#proof", demo.file("template.proof"));
        await verdict(page, "Met");
      }
    });

    test("a verdict is in view on a phone, and names its files and reference without the form", async () => {
      const page = await openMet();
      await page.setViewport({ width: 375, height: 553 });
      await choose(page, "#proof", demo.file("part-1.proof"));
      await type(page, "#bind", "loan-7");
      assert.match(
        await verdict(page, "Not genuine"),
        /part-1\.proof against harbor-app\.json for the reference loan-7/,
      );
      await page.focus("#bind");
      const inView = await page.$$eval("a, h2", (all) =>
        all.filter((it) => it.getBoundingClientRect().bottom <= innerHeight).map((it) => it.textContent),
      );
      assert.match(inView.join(), /Not genuine/);
      if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/lender-phone.png` });
    });

    test("the officer's own unfilled template isn't blamed on the borrower", async () => {
      const page = await open("template", "filled");
      await choose(page, "#template", demo.file("open.json"));
      assert.match(await verdict(page, "It couldn't be checked"), /least/i);
    });

    test("a bank's text stays text", async () => {
      const page = await openAccount("mallory");
      await verdict(page, "Met");
      assert.deepEqual(await textsOf(page, ".field dd"), ["<img src=x onerror=alert(1)> Mallory"]);
      assert.deepEqual(await textsOf(page, "main img"), []);
    });
  });
}
