// Times what borrowers run, with templates, through the shaped link of the native benchmark, and prints one table.
// Each run has a new browser, so nothing is compiled beforehand. Every proof is verified.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { loadavg } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { gzipSync } from "node:zlib";

import * as blindnotary from "blindnotary";

import { BenchBank, LOGIN, type Page } from "./bench-bank.js";
import { BRANDS, Browser, byName, control, press, see } from "./browser.js";
import { begin, FLOW, LOAN, Market, request, startRelay } from "./market.js";
import { ENTRY, servePackage } from "./package-site.js";
import { peaks } from "./peaks.js";
import { approving, start, startDemo, stopAll, until, web } from "./stage.js";
import { throttled } from "./throttle.js";

const { values: flags } = parseArgs({
  options: {
    runs: { type: "string", default: "3" },
    /** Mbit/s up and down, and the round trip in milliseconds. */
    link: { type: "string", default: "20/100/40" },
    /** How long the borrower takes over the password. */
    "login-seconds": { type: "string", default: "4" },
    /** Runs only the rows whose names match this. */
    only: { type: "string", default: "" },
    /** Uses only what release 0.5.0 has, such as templates of version 3, so that this can be run there too. */
    released: { type: "boolean", default: false },
  },
});

const version = flags.released ? 3 : 4;

const demo = await startDemo();
const market = await Market.start(demo);
const extensions = market.makeExtension("bench");
const packageSite = await servePackage();
const [tls12, tls13] = [await BenchBank.start(demo, "TLSv1.2"), await BenchBank.start(demo, "TLSv1.3")];

// The notaries and the relay share the one link.
const unshaped = new URL(await startRelay(demo, [tls12.site, tls13.site])).host;
const shaper = start("examples/shape", flags.link, unshaped, ...demo.notaries);
const [relay, ...notaries] = await shaper.next<string[]>();
const fleet = { notaries: notaries.map(byName), relays: [`ws://${relay}`] };

interface Case {
  time: (browser: Browser, template: string, it: Case) => Promise<{ seconds: number; proof: Uint8Array }>;
  bank: BenchBank;
  page: Page;
  /** Runs the whole browser this many times slower, as on a weak device. */
  slowdown?: number;
}

function slowed<T>({ driver }: Browser, { slowdown = 1 }: Case, work: () => Promise<T>): Promise<T> {
  return throttled(driver.process()!.pid!, slowdown, work);
}

/** The package on an ordinary page, which has no threads: from its import to the proof. */
const onPage: Case["time"] = async (browser, template, it) => {
  const page = await browser.open(packageSite);
  const options = {
    config: demo.read("client.toml"),
    notaries: fleet.notaries,
    relay: fleet.relays,
    cacert: demo.read("ca.pem"),
    bind: LOAN,
    login: { vars: { id: LOGIN } },
    allow: approving(template),
    willReview: true,
  };
  const prove = async (entry: string, template: string, options: blindnotary.TemplateOptions) => {
    const started = performance.now();
    const { proof, attempts } = await ((await import(entry)) as typeof blindnotary).proveTemplate(template, options);
    if (attempts > 1) throw new Error(`it took ${attempts} attempts`);
    return { seconds: (performance.now() - started) / 1000, proof: [...proof] };
  };
  const { seconds, proof } = await slowed(browser, it, () => page.evaluate(prove, ENTRY, template, options));
  return { seconds, proof: Uint8Array.from(proof) };
};

/** When the extension's tab had the finished proof, by its own clock. */
function provedAt(flow: Awaited<ReturnType<Browser["tab"]>>): Promise<number> {
  const look = () => performance.timeOrigin + performance.getEntriesByName("proved")[0]!.startTime;
  return until("the proof", () => sleep(200).then(() => flow.evaluate(look)));
}

/** The extension, for a borrower who is logged in already and agrees at once: from that click to the proof. */
const fromConsent: Case["time"] = async (browser, template, it) => {
  const bank = await browser.open(it.bank.url);
  await press(bank, "Log in");
  await see(bank, "Welcome");
  const { answer } = await request(browser, market.origin, await market.ask(template, fleet));
  const flow = await browser.tab(FLOW);
  await control(flow, "Agree and log in");
  await flow.evaluate(`addEventListener("click", () => (window.agreedAt ??= Date.now()), true)`);
  const endedAt = await slowed(browser, it, () => press(flow, "Agree and log in").then(() => provedAt(flow)));
  const seconds = (endedAt - Number(await flow.evaluate("agreedAt"))) / 1000;
  return { seconds, proof: await share(browser, flow, answer) };
};

/** The extension, from the bank's answer to the password to the proof. */
const fromLogin: Case["time"] = async (browser, template, it) => {
  const { flow, bank, answer } = await begin(browser, market.origin, await market.ask(template, fleet));
  await sleep(Number(flags["login-seconds"]) * 1000);
  await press(bank, "Log in");
  const seconds = ((await provedAt(flow)) - it.bank.loggedInAt) / 1000;
  return { seconds, proof: await share(browser, flow, answer) };
};

/** The most that a process of Chromium has had resident, in this row. */
let mebibytes = 0;

async function share(
  browser: Browser,
  ...[flow, answer]: [Parameters<typeof press>[0], () => Promise<{ proof?: Uint8Array }>]
) {
  // A tab's process ends with it.
  mebibytes = Math.max(mebibytes, (await peaks(browser).catch(() => []))[0]?.mebibytes ?? 0);
  await press(flow, "Share");
  return (await answer()).proof!;
}

const cases: Record<string, Case> = {
  "Cold, the package on a page": { time: onPage, bank: tls13, page: "json" },
  "Cold, the package, slowed four times": { time: onPage, bank: tls13, page: "json", slowdown: 4 },
  "Cold, the extension": { time: fromConsent, bank: tls13, page: "json" },
  "Cold, the extension, slowed four times": { time: fromConsent, bank: tls13, page: "json", slowdown: 4 },
  "From the login's end: 32 KB of JSON": { time: fromLogin, bank: tls12, page: "json" },
  "From the login's end: 200 KB of HTML": { time: fromLogin, bank: tls12, page: "html" },
  "From the login's end: a document of 3 MB": { time: fromLogin, bank: tls12, page: "pdf" },
  "From the login's end: the same beside a cookie": { time: fromLogin, bank: tls12, page: "pdfAndCookie" },
  "From the login's end: 2,000 transactions": { time: fromLogin, bank: tls12, page: "table" },
};

async function downloaded(): Promise<number> {
  shaper.child.stdin.write("\n");
  return (await shaper.next<{ down: number }>()).down;
}

async function row(brand: (typeof BRANDS)[number], it: Case): Promise<string[]> {
  const template = market.sign(it.bank.template(it.page, version));
  const lender = { template, bind: LOAN, trust: demo.read("trust.json"), cacert: demo.read("ca.pem") };
  const [waits, before] = [[] as number[], await downloaded()];
  mebibytes = 0;
  while (waits.length < Number(flags.runs)) {
    const browser = await Browser.launch(brand, demo, it.time === onPage ? undefined : join(extensions, brand));
    const { seconds, proof } = await it.time(browser, template, it).finally(() => browser.driver.close());
    assert.ok((await blindnotary.verify(proof, lender)).valid);
    waits.push(seconds);
  }
  const megabytes = ((await downloaded()) - before) / waits.length / 1e6;
  assert.ok(megabytes > 1, "the sessions went round the shaped link");
  waits.sort((a, b) => a - b);
  const spread = [0, waits.length >> 1, -1].map((at) => waits.at(at)!.toFixed(2));
  return [...spread, megabytes.toFixed(1), String(mebibytes || ""), loadavg()[0]!.toFixed(0)];
}

function print(name: string, cells: string[]): void {
  console.log(name.padEnd(52), ...cells.map((cell) => cell.padStart(8)));
}

try {
  print("Wait, s", ["best", "median", "worst", "MB down", "MiB", "load"]);
  for (const brand of BRANDS) {
    for (const [name, it] of Object.entries(cases).filter(([name]) => new RegExp(flags.only).test(name))) {
      print(`${brand}: ${name}`, await row(brand, it));
    }
  }
  const module = join(web, "package/wasm/flow/blindnotary_bg.wasm");
  const packed = flags.released ? gzipSync(readFileSync(module), { level: 9 }) : readFileSync(`${module}.gz`);
  console.log(`The app's module has ${packed.length} bytes with gzip`);
} finally {
  await stopAll();
}
