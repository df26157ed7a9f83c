// Times the example's app on a slow phone: TLS 1.3 and a request of 4 KB, in Chromium with every thread slowed.
// The notaries and the relay are behind the shaped link. Each run has a new browser. With `--native` the prover is the
// native library on a JVM that is slowed alike, and the bank is behind the link.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { loadavg } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { byName } from "../../test/browser.js";
import { Market, NAME_PAGE, REVIEW, startRelay } from "../../test/market.js";
import { peaks } from "../../test/peaks.js";
import { listen, start, startDemo, stopAll, until } from "../../test/stage.js";
import { throttled } from "../../test/throttle.js";
import { chromium } from "./chromium.js";
import { Jvm } from "./jvm.js";
import { Phone, press, see } from "./phone.js";

const { values: flags } = parseArgs({
  options: {
    runs: { type: "string", default: "3" },
    /** Mbit/s up, Mbit/s down, and the round trip in milliseconds. */
    link: { type: "string", default: "8/30/70" },
    /** The cookie's length. */
    cookie: { type: "string", default: "3900" },
    /** The template's word on that, if it has one. */
    "usual-length": { type: "string" },
    native: { type: "boolean", default: false },
    /** How long the borrower takes to log in, with the bank's check. */
    "login-ms": { type: "string", default: "10000" },
    /** The bank knows the borrower already. The wait is then from the consent to the finished proof. */
    cold: { type: "boolean", default: false },
    slowdown: { type: "string", default: "4" },
    /** The cores that the browser and the JVM share, such as 0-3. */
    cores: { type: "string" },
    /** Prints when the bank was asked for what, and what the app said to its prover and its WebViews. */
    timeline: { type: "boolean", default: false },
  },
});
const LOGIN_MS = Number(flags["login-ms"]);
const COOKIE_BYTES = Number(flags.cookie);
const CHECK_MS = 1500;
const ROUND_TRIP_MS = Number(flags.link.split("/")[2]);

function note(what: string): void {
  if (flags.timeline && what) console.log((performance.now() / 1000).toFixed(3), what);
}

/** The names of the calls, events, actions and screens in a message. */
function gist(traffic: object): string {
  const text = JSON.stringify(traffic).replace(/[\\"]/g, "");
  const names = Array.from(text.matchAll(/[{,](?:name|type|title):([\w ]+)/g), ([, name]) => name);
  return [...new Set(names)].join(", ");
}

/** The programs that `launch` starts get only the phone's cores. */
async function onPhonesCores<T>(launch: () => Promise<T>): Promise<T> {
  const all = /Cpus_allowed_list:\s*(\S+)/.exec(readFileSync("/proc/self/status", "utf8"))![1]!;
  const pin = (cores: string) => execFileSync("taskset", ["--cpu-list", "--pid", cores, String(process.pid)]);
  pin(flags.cores ?? all);
  return launch().finally(() => pin(all));
}

const demo = await startDemo();
const market = await Market.start(demo);
let loggedInAt = 0;
const identity = { cert: demo.read("bank/chain.pem"), key: demo.read("bank/key.pem") };
const server = createServer({ ...identity, minVersion: "TLSv1.3" }, ({ method, url, headers }, response) => {
  note(`the bank is asked ${method} ${url}`);
  function answer(): void {
    if (url === "/me") return void response.setHeader("Content-Type", "application/json").end('{"name":"Ann"}');
    response.setHeader("Content-Type", "text/html");
    if (method !== "POST" && !flags.cold)
      return void response.end('<form method="post"><button>Log in</button></form>');
    if (url === "/") {
      note("the login has ended");
      loggedInAt = performance.now();
    }
    response.setHeader("Set-Cookie", `id=${crypto.randomUUID().padEnd(COOKIE_BYTES, "x")}; Secure; HttpOnly`);
    response.end('<script>fetch("/me")</script>');
  }
  // A WebView's request that hasn't passed the link waits out its round trip here.
  const trip = headers["sec-fetch-site"] && !flags.native ? ROUND_TRIP_MS : 0;
  setTimeout(answer, (method === "POST" ? CHECK_MS : 0) + trip);
});
server.on("connection", () => note("the bank is dialled"));
const port = await listen(server);
const shaper = start(
  "examples/shape",
  flags.link,
  `127.0.0.1:${port}`,
  new URL(await startRelay(demo, [`harbor.test:${port}`])).host,
  ...demo.notaries.map((it) => it.replace(/^ws:\/\/|\/$/g, "")),
);
const [shapedBank, relay, ...notaries] = (await shaper.next<string[]>()).map((address) => `ws://${address}`);

/** The native prover may dial a notary where its peers say it is, so each starts anew and advertises the link. */
async function advertiseLink(): Promise<void> {
  process.env.BLINDNOTARY_LOG ??= "error";
  const nodes = JSON.parse(demo.read("nodes.json")) as { addr: string; pid: number; argv: string[] }[];
  for (const [at, address] of demo.notaries.entries()) {
    const { pid, argv } = nodes.find(({ addr }) => address.includes(addr))!;
    process.kill(pid, "SIGKILL");
    await until("a notary's end", () => readFileSync(`/proc/${pid}/status`, "utf8").includes("zombie"));
    start("blindnotary", ...argv.slice(1), "--advertise", notaries[at]!);
  }
  await until("the notaries' return", () => {
    const status = JSON.stringify(demo.run("status", "--dir", "."));
    return notaries.every((address) => status.includes(address));
  });
  // Each hears of the other from the log.
  await sleep(2000);
}

if (flags.native) await advertiseLink();
const bankPort = flags.native ? Number(new URL(shapedBank!).port) : port;
const site = `harbor.test:${bankPort}`;
const request = { url: `https://${site}/me`, headers: { Cookie: "id={{id}}" }, ...NAME_PAGE };
const holes = flags["usual-length"] && { id: { usual_length: Number(flags["usual-length"]) } };
const template = market.sign({ login: `https://${site}/`, holes, requests: [request] });

async function downloaded(): Promise<number> {
  shaper.child.stdin.write("\n");
  return (await shaper.next<{ down: number }>()).down;
}

function resident({ child }: Jvm, field: string): number {
  return Number(new RegExp(`${field}:\\s*(\\d+)`).exec(readFileSync(`/proc/${child.pid}/status`, "utf8"))![1]) >> 10;
}

async function run(engine: Awaited<ReturnType<typeof chromium>>): Promise<string> {
  const before = await downloaded();
  const phone = new Phone(engine, demo, flags.native ? () => new Jvm([bankPort]) : undefined);
  if (flags.timeline) phone.trace = (traffic) => note(gist(traffic));
  const page = await onPhonesCores(() => phone.launch(market.origin));
  const signed = await market.ask(template, {
    relays: [relay!],
    notaries: flags.native ? notaries : notaries.map(byName),
  });
  await until("the page's script", () => page.evaluate("'requestProof' in window"));
  const idle = phone.jvm && (await phone.jvm.call("close", "none"), resident(phone.jvm, "VmRSS"));
  await page.evaluate(`void requestProof(${JSON.stringify(signed)}).then((it) => (window.answer = it.status))`);
  const { driver } = engine.browser;
  const groups = [driver.process()!, phone.jvm?.child].flatMap((it) => it?.pid ?? []);
  /** Only a finished proof names its notary. */
  const finish = () => press(phone.app, "Details").then(() => see(phone.app, "Notary:"));
  async function fromConsent(): Promise<number> {
    note("the wait has begun");
    const agreedAt = performance.now();
    await phone.choose("Agree and log in");
    await see(phone.app, REVIEW);
    await finish();
    return performance.now() - agreedAt;
  }
  async function fromLogin(): Promise<number> {
    await phone.choose("Agree and log in");
    const bank = await phone.view(`https://${site}`);
    await see(bank, "Log in");
    await sleep(Math.max(LOGIN_MS - CHECK_MS, 0));
    await press(bank, "Log in");
    await see(phone.app, REVIEW);
    return performance.now() - loggedInAt;
  }
  // A screen's buttons don't work at first, and nobody can consent before they do.
  const canAgree = `[...document.querySelectorAll("button:enabled")].some((it) => it.innerText.startsWith("Agree"))`;
  if (flags.cold) await until("the consent's button", () => phone.app.evaluate(canAgree));
  const waited = (await throttled(groups, Number(flags.slowdown), flags.cold ? fromConsent : fromLogin)) / 1000;
  note("the wait has ended");
  const sinceLogin = ((performance.now() - loggedInAt) / 1000).toFixed(2);
  if (!flags.cold) await finish();
  const sizes = (await peaks(engine.browser)).map((it) => `${it.mebibytes}${it.hasWorker ? " (the prover)" : ""}`);
  if (phone.jvm)
    sizes.push(`${resident(phone.jvm, "VmHWM")} (the JVM, which had ${idle} before it loaded the library)`);
  await phone.choose("Share");
  assert.equal(await until("the answer", () => page.evaluate("window.answer")), "shared");
  await phone.kill();
  const megabytes = ((await downloaded()) - before) / 1e6;
  assert.ok(megabytes > 1, "the session went round the shaped link");
  const memory = `peak of each page's process ${sizes.join(", ")} MiB`;
  const wait = `after ${waited.toFixed(2)} s`;
  const outcome = flags.cold ? `proof ${wait}, of which ${sinceLogin} after the bank's first answer` : `review ${wait}`;
  return `${outcome}; ${memory}; ${megabytes.toFixed(1)} MB down; load average ${loadavg()[0]!.toFixed(0)}`;
}

try {
  for (let turn = 0; turn < Number(flags.runs); turn++) {
    const engine = await onPhonesCores(() => chromium(demo));
    console.log(await run(engine).finally(() => engine.stop()));
  }
} finally {
  await stopAll();
}
