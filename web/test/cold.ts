// Times the package's reference case from cold in Chromium, through the shaped link of the native benchmark.
// Each run has a new browser, so nothing is compiled beforehand.

import { writeFileSync } from "node:fs";
import { loadavg } from "node:os";
import { parseArgs } from "node:util";

import type * as Package from "blindnotary";

import { Browser } from "./browser.js";
import { withBank } from "./other-bank.js";
import { ENTRY, servePackage, sessionOf } from "./package-site.js";
import { start, startDemo, stopAll } from "./stage.js";
import { throttled } from "./throttle.js";

const { values: flags } = parseArgs({
  options: {
    runs: { type: "string", default: "5" },
    link: { type: "string", default: "20/100/40" },
    request: { type: "string", default: "2048" },
    /** Uses a bank that speaks only this, as `harbor --only` takes it. */
    tls: { type: "string" },
    /** Runs the whole browser this many times slower, as on a weak device. */
    slowdown: { type: "string", default: "1" },
    /** Leaves the slowing to DevTools, which spares the worker, the compiler and the network's process. */
    "page-only": { type: "boolean", default: false },
    /** Tells the page that it has one core, so that it starts no worker. */
    "no-worker": { type: "boolean", default: false },
    /** Downloads the package through the link too, as on a first visit. */
    "first-visit": { type: "boolean", default: false },
    /** Writes a CPU profile of the last run to this file. */
    profile: { type: "string" },
  },
});
/** What a request has besides its padding: the line, the headers and the session's cookie. */
const UNPADDED = 225;

const demo = await withBank(await startDemo(), flags.tls);
const url = new URL("/api/accounts?size=32768", demo.bank).href;

const served = await servePackage({ compressed: flags["first-visit"] });

// The notaries, the relay and the site share the one link.
const nodes = JSON.parse(demo.read("nodes.json")) as { role: string; addr: string }[];
const notaries = nodes.filter(({ role }) => role === "notary").map(({ addr }) => addr);
const shaper = start("examples/shape", flags.link, new URL(served).host, new URL(demo.relay).host, ...notaries);
const [shapedSite, relay, ...proxies] = await shaper.next<string[]>();
const site = flags["first-visit"] ? `http://${shapedSite}/` : served;
const fleet = { config: demo.read("client.toml"), notaries: proxies, relay: `ws://${relay}` };

/** Seconds from the start to each step, and to the proof. */
async function run(browser: Browser): Promise<Record<string, number>> {
  const session = await sessionOf(browser, demo);
  const padding = "x".repeat(Math.max(0, Number(flags.request) - UNPADDED));
  const request = { url, headers: { Cookie: `session=${session}; pad=${padding}` } };
  const options = { ...fleet, cacert: demo.read("ca.pem"), reveal: ["/accounts/0/balance"], agree: ["layout"] };

  const page = await browser.open(site);
  const devtools = await page.createCDPSession();
  const slowdown = Number(flags.slowdown);
  if (flags["page-only"]) await devtools.send("Emulation.setCPUThrottlingRate", { rate: slowdown });
  if (flags["no-worker"]) await devtools.send("Emulation.setHardwareConcurrencyOverride", { hardwareConcurrency: 1 });
  const profiler = flags.profile ? devtools : undefined;
  await profiler?.send("Profiler.enable");
  await profiler?.send("Profiler.start");
  const time = () =>
    page.evaluate(
      async (request, options: Package.ProveOptions, module) => {
        const started = performance.now();
        const steps: Record<string, number> = {};
        const { prove } = (await import(module)) as typeof Package;
        options.onProgress = ({ step }) => (steps[step] ??= (performance.now() - started) / 1000);
        const { attempts } = await prove(request, options);
        if (attempts > 1) throw new Error(`it took ${attempts} attempts`);
        return { ...steps, proved: (performance.now() - started) / 1000 };
      },
      request,
      options,
      ENTRY,
    );
  const steps = await throttled(browser.driver.process()!.pid!, flags["page-only"] ? 1 : slowdown, time);
  if (profiler) writeFileSync(flags.profile!, JSON.stringify((await profiler.send("Profiler.stop")).profile));
  return steps;
}

async function downloaded(): Promise<number> {
  shaper.child.stdin.write("\n");
  return (await shaper.next<{ down: number }>()).down;
}

try {
  for (let turn = 0; turn < Number(flags.runs); turn++) {
    const browser = await Browser.launch("chromium", demo);
    const before = await downloaded();
    const steps = await run(browser).finally(() => browser.driver.close());
    const times = Object.entries(steps).map(([step, seconds]) => `${step} ${seconds.toFixed(2)} s`);
    const megabytes = ((await downloaded()) - before) / 1e6;
    console.log(`${times.join(", ")}; ${megabytes.toFixed(2)} MB down; load average ${loadavg()[0]!.toFixed(0)}`);
  }
} finally {
  await stopAll();
}
