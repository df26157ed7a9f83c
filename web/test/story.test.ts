// The whole story in headless Chromium, against real processes. The tests run in order, in one browser.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import type { IncomingHttpHeaders } from "node:http";
import { createServer } from "node:https";
import type { AddressInfo } from "node:net";
import { basename, join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Verified } from "blindnotary";
import type { Page } from "playwright-core";

import { originsOf } from "../extension/site.js";
import { binaries, Browser, LENDER, look, makeProof, start, startDemo, stopAll, tick } from "./stage.js";

const HOST = "harbor.test";
const LOAN = "loan-1042";

let browser: Browser;
let bank: Page;
let account: Record<string, string>;

before(async () => {
  browser = await Browser.launch(await startDemo());
});

after(async () => {
  await browser?.context.close();
  await stopAll();
});

function verifyByCommand(proof: string, ...flags: string[]): Verified {
  const trust = ["--trust", browser.file("trust.json"), "--cacert", browser.file("ca.pem")];
  const command = ["verify", proof, "--server", HOST, "--json", ...trust, ...flags];
  return JSON.parse(execFileSync(join(binaries, "blindnotary"), command, { encoding: "utf8" })) as Verified;
}

async function fieldsOn(page: Page): Promise<Record<string, string | undefined>> {
  const [names, values] = [
    await page.locator(".field dt").allTextContents(),
    await page.locator(".field dd").allTextContents(),
  ];
  return Object.fromEntries(names.map((name, index) => [name, values[index]]));
}

function heading(page: Page, name: string | RegExp): Promise<void> {
  return page.getByRole("heading", { name }).waitFor();
}

/** Closes the extension's window, which must end its access to the site. */
async function close(panel: Page): Promise<void> {
  await panel.close();
  for (let waited = 0; (await browser.access()).length > 0; waited += 50) {
    assert.ok(waited < 90_000, "the extension kept its access");
    await sleep(50);
  }
}

/** Drops files on the page, as the desktop would. */
async function drop(page: Page, ...files: string[]): Promise<void> {
  const devtools = await browser.context.newCDPSession(page);
  for (const type of ["dragEnter", "dragOver", "drop"] as const) {
    await devtools.send("Input.dispatchDragEvent", {
      type,
      x: 200,
      y: 60,
      data: { items: [], files, dragOperationsMask: 1 },
    });
  }
  await page.getByText(basename(files[0]!), { exact: true }).last().waitFor();
}

test("access covers a host and its parents, up to the registered domain", () => {
  const origins = (url: string) => originsOf(new URL(url)).map((origin) => origin.slice(4, -2));
  assert.deepEqual(origins("https://a.www.bank.co.uk:8443/x"), ["a.www.bank.co.uk", "www.bank.co.uk", "bank.co.uk"]);
  assert.deepEqual(origins("https://bank.github.io/"), ["bank.github.io"]);
  assert.deepEqual(origins("https://127.0.0.1/"), ["127.0.0.1"]);
});

test("the options page refuses a wrong file, and a waiting panel goes on once the right one is saved", async () => {
  const options = await browser.options();
  await look(options, "options", 900);
  await options.getByLabel("Notary settings").setInputFiles(browser.file("trust.json"));
  await options.locator("#relay").fill(browser.demo.relay);
  await options.getByRole("button", { name: "Save" }).click();
  await heading(options, /Nothing was saved/);

  bank = await browser.logIn();
  account = { "#name": await bank.innerText("#name"), "#balance": await bank.innerText("#balance") };
  await browser.consent(bank.url());
  const panel = await browser.press(bank);
  await heading(panel, "Set up the extension");
  await look(panel, "unconfigured");
  await browser.configure();
  await heading(panel, "What may the lender see?");
  await close(panel);
});

test("the borrower proves a name and a balance, and the command verifies them", async () => {
  const panel = await browser.press(bank);
  await panel.getByText("The notary is ready.").waitFor();
  assert.deepEqual(await browser.access(), [`*://${HOST}/*`]);
  assert.ok(await panel.getByRole("button", { name: "Make the proof" }).isDisabled());
  for (const selector of Object.keys(account)) await tick(panel, selector);
  await panel.getByLabel("Reference").fill(LOAN);
  await look(panel, "choose");
  await makeProof(panel);
  await look(panel, "review");
  assert.deepEqual(await fieldsOn(panel), account);
  const proof = await browser.save(panel, "balance.proof");

  const verified = verifyByCommand(proof, "--bind", LOAN);
  assert.deepEqual(verified.fields, account);
  const secrets = [await bank.innerText("#savings"), ...(await browser.context.cookies()).map(({ value }) => value)];
  for (const secret of secrets) assert.ok(!readFileSync(proof).includes(secret), secret);

  // The lender sees what the borrower was shown.
  const lender = await browser.lender();
  await lender.locator("#proof").setInputFiles(proof);
  await heading(lender, `Valid proof from ${HOST}`);
  assert.deepEqual(await lender.locator("pre").allTextContents(), await panel.locator("pre").allTextContents());
  await lender.close();

  // Another choice needs no second session.
  await panel.getByRole("button", { name: "Change" }).click();
  await panel.locator('input[value="#name"]').uncheck();
  await makeProof(panel);
  const fewer = verifyByCommand(await browser.save(panel, "fewer.proof"));
  assert.deepEqual([fewer.session, fewer.fields], [verified.session, { "#balance": account["#balance"] }]);
  await close(panel);
});

test("the lender's page verifies offline, and says why a proof fails", async () => {
  await browser.context.setOffline(true);
  const page = await browser.open(LENDER);
  await look(page, "lender-empty", 1100);
  await drop(page, ...["balance.proof", "trust.json", "ca.pem"].map((name) => browser.file(name)));
  // An authority that comes along with a proof isn't trusted.
  await heading(page, "Invalid proof");
  assert.match(await page.getByRole("alert").innerText(), /certificate/);

  await page.locator("#cacert").setInputFiles(browser.file("ca.pem"));
  await heading(page, `Valid proof from ${HOST}`);
  assert.deepEqual(await fieldsOn(page), account);
  assert.match(
    await page.innerText("#result"),
    /make sure that this name is the bank's[^]*For testing only[^]*loan-1042/,
  );
  assert.equal(await page.getAttribute("time", "datetime"), verifyByCommand(browser.file("balance.proof")).time);
  assert.match((await page.locator("pre").last().textContent()) ?? "", /Cookie: \d+ hidden/);

  for (const [label, wrong, right, reason] of [
    ["Server that you expect", "other.test", HOST, /other\.test/],
    ["Reference", "loan-7", LOAN, /bound to "loan-1042", not to "loan-7"/],
  ] as const) {
    await page.getByLabel(label).fill(wrong);
    assert.match(await page.getByRole("alert").innerText(), reason);
    await page.getByLabel(label).fill(right);
    await heading(page, `Valid proof from ${HOST}`);
  }
  await look(page, "lender-valid", 1100);

  const forged = readFileSync(browser.file("balance.proof"));
  const at = forged.indexOf(account["#balance"]!);
  forged.write(forged.toString("ascii", at, at + 1) === "9" ? "8" : "9", at);
  for (const [name, bytes] of Object.entries({
    "empty.proof": "",
    "cut.proof": forged.subarray(0, 999),
    "forged.proof": forged,
  })) {
    writeFileSync(browser.file(name), bytes);
    await drop(page, browser.file(name));
    await heading(page, "Invalid proof");
    assert.equal(await page.locator(".report").count(), 0);
  }
  await look(page, "lender-invalid", 1100);

  await page.locator("#trust").setInputFiles(browser.file("ca.pem"));
  await heading(page, "The proof couldn't be checked");
  await browser.context.setOffline(false);
  await page.close();
});

test("a threshold on the data behind the page hides the amount, and a false one is refused", async () => {
  const [panel, balance] = [await browser.press(bank), "/accounts/0/balance"];
  await panel.getByText("Another page of this site").click();
  await panel.getByLabel(/Address at/).fill("/api/accounts?token=private-value");
  await panel.getByRole("button", { name: "Load" }).click();
  await panel.getByRole("searchbox").fill("balance");
  await tick(panel, balance);
  await panel.getByLabel(/Hide the value of/).check();
  const least = panel.getByLabel(/at least/).filter({ visible: true });
  await least.fill("1000000");
  await panel.evaluate(() => {
    // Pressed as soon as it appears, so that no proof can be quicker.
    new MutationObserver((_, observer) => {
      const button = document.querySelector<HTMLElement>("footer button");
      if (button?.textContent !== "Cancel") return;
      observer.disconnect();
      button.click();
    }).observe(document.body, { childList: true, subtree: true });
  });
  await assert.rejects(makeProof(panel), /cancelled/);
  await assert.rejects(makeProof(panel), /at least 1000000/);
  await look(panel, "refused");
  await least.fill("10000");
  await makeProof(panel);
  await look(panel, "review-threshold");
  const proof = await browser.save(panel, "threshold.proof");
  assert.deepEqual(verifyByCommand(proof).at_least, { [balance]: "10000" });
  for (const secret of [account["#balance"]!, "private-value"]) assert.ok(!readFileSync(proof).includes(secret));
  await close(panel);
});

test("a hostile page stays text, and access and cookies are for its site alone", async (t) => {
  const attack = `<img src=x onerror="document.title='ran'"><script>document.title='ran'</script>`;
  const memo = `${attack} ⟦9 hidden⟧ \u202e00.001`;
  const requests: IncomingHttpHeaders[] = [];
  const identity = {
    cert: readFileSync(browser.file("bank/chain.pem")),
    key: readFileSync(browser.file("bank/key.pem")),
  };
  const server = createServer(identity, (request, response) => {
    if (request.url === "/a/b") requests.push(request.headers);
    const status = request.url === "/part" ? 206 : 200;
    response.writeHead(status, { "Content-Type": "application/json", Server: attack });
    response.end(JSON.stringify({ [attack]: memo, long: "x".repeat(50_000) }));
  }).listen(0, "127.0.0.1");
  t.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  const site = `${HOST}:${(server.address() as AddressInfo).port}`;

  const cookie = (name: string, more: object = {}) => ({ name, value: "1", domain: HOST, path: "/", ...more });
  await browser.context.clearCookies();
  await browser.context.addCookies([
    cookie("plain"),
    cookie("strict", { httpOnly: true, secure: true, sameSite: "Strict" }),
    cookie("wide", { domain: `.${HOST}`, path: "/a" }),
    cookie("partitioned", { secure: true, partitionKey: `https://${HOST}`, _crHasCrossSiteAncestor: false }),
    cookie("embedded", { secure: true, partitionKey: "https://other.test" }),
    cookie("elsewhere", { path: "/c" }),
    cookie("child", { domain: `www.${HOST}` }),
    cookie("stranger", { domain: "other.test" }),
  ]);
  const another = await browser.open(`https://${site.replace(HOST, "127.0.0.1")}/`);
  await browser.consent(another.url());
  const earlier = await browser.press(another);
  assert.deepEqual(await browser.access(), ["*://127.0.0.1/*"]);
  const panel = await browser.press(await browser.open(`https://${site}/a/b#fragment`));
  assert.deepEqual(await browser.access(), [`*://${HOST}/*`]);
  await earlier.close();
  await panel.locator(".choice input").first().check();
  await panel.getByLabel("Reference").fill(attack);
  await look(panel, "choose-hostile");
  await assert.rejects(makeProof(panel), /allow-list/);

  const flags = ["--trust", browser.file("trust.json"), "--allow", site, "--resolve", `${site}:127.0.0.1`];
  const relay = start("blindnotary", "relay", "--json", "--listen", "127.0.0.1:0", ...flags);
  await browser.configure(`ws://${(await relay.next<{ addr: string }>()).addr}`);
  await makeProof(panel);
  const names = (headers?: IncomingHttpHeaders) => headers?.cookie?.split("; ").sort();
  assert.equal(requests.at(-1)?.connection, "close");
  assert.deepEqual(names(requests.at(-1)), ["partitioned=1", "plain=1", "strict=1", "wide=1"]);
  assert.deepEqual(names(requests.at(-1)), names(requests[0]));

  const lender = await browser.lender();
  await lender.locator("#proof").setInputFiles(await browser.save(panel, "hostile.proof"));
  await heading(lender, `Valid proof from ${HOST}`);
  await look(lender, "lender-hostile", 1100);
  for (const page of [panel, lender]) {
    assert.deepEqual(Object.values(await fieldsOn(page)), [memo.replace("\u202e", "U+202E")]);
    assert.equal(await page.locator("main :is(img, script), .field .gap").count(), 0);
    assert.notEqual(await page.title(), "ran");
  }

  await panel.getByRole("button", { name: "Change" }).click();
  await panel.getByLabel(/Show the whole page/).check();
  await makeProof(panel);
  await lender.locator("#proof").setInputFiles(await browser.save(panel, "whole.proof"));
  const more = lender.getByRole("button", { name: "Show more" });
  await more.waitFor();
  while (await more.isVisible()) await more.click();
  assert.match((await lender.locator("pre").first().textContent()) ?? "", /"long":"x{50000}"}$/);

  await panel.getByRole("button", { name: "Change" }).click();
  await panel.getByText("Another page of this site").click();
  await panel.getByLabel(/Address at/).fill("/part");
  await panel.getByRole("button", { name: "Load" }).click();
  await panel.getByText(`${site}/part`).waitFor();
  await panel.getByLabel(/Show the whole page/).check();
  await makeProof(panel);
  await lender.locator("#proof").setInputFiles(await browser.save(panel, "part.proof"));
  await heading(lender, "Only a part of the page");
  await close(panel);
});

test("a lapsed login, a withdrawn permission and a page without https are explained", async () => {
  const panel = await browser.press(bank);
  await panel.getByText(/still logged in/).waitFor();
  await look(panel, "logged-out");
  await panel.evaluate(() => chrome.permissions.remove({ origins: ["*://harbor.test/*"] }));
  await panel.getByRole("button", { name: "Try again" }).click();
  await heading(panel, `Allow access to ${HOST}`);
  await look(panel, "access");
  await browser.logIn();
  await panel.getByRole("button", { name: "Allow access" }).click();
  await heading(panel, "What may the lender see?");
  await close(panel);

  await heading(await browser.press(await browser.open(LENDER)), "Open your bank's page first");
});

test("no page threw an error or breached its policy", () => {
  assert.deepEqual(browser.errors, []);
});
