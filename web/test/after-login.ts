// Times the package alone on the case of phone/test/bench.ts, which lets releases without an app be compared.
// Each run has a new Chromium.

import { loadavg } from "node:os";
import { parseArgs } from "node:util";

import type * as Package from "blindnotary";

import { Browser } from "./browser.js";
import { withBank } from "./other-bank.js";
import { ENTRY, servePackage, sessionOf } from "./package-site.js";
import { peaks } from "./peaks.js";
import { start, startDemo, stopAll } from "./stage.js";
import { throttled } from "./throttle.js";

const { values: flags } = parseArgs({
  options: {
    runs: { type: "string", default: "3" },
    link: { type: "string", default: "8/30/70" },
    slowdown: { type: "string", default: "4" },
    /** Uses a template of version 1, as release 0.4.0 needs. */
    selectors: { type: "boolean", default: false },
  },
});
const TIMES = { typingMs: 8500, checkMs: 1500 };
const pad = "x".repeat(3850);

const demo = await withBank(await startDemo(), "tls13");
const site = await servePackage();
const shaper = start("examples/shape", flags.link, new URL(demo.relay).host, ...demo.notaries);
const [relay, ...notaries] = await shaper.next<string[]>();
const fleet = { config: demo.read("client.toml"), notaries, relay: `ws://${relay}`, cacert: demo.read("ca.pem") };
const choices = { bind: "loan 7", allow: ["harbor.test", "reads"], ...(!flags.selectors && { willReview: true }) };

function templateFor(session: string): string {
  const holes = { session: { length: session.length }, pad: { length: pad.length } };
  const headers = { Cookie: "session={{session}}; pad={{pad}}" };
  const request = { url: new URL("/api/accounts?size=1024", demo.bank).href, headers };
  if (flags.selectors) {
    return JSON.stringify({ version: 1, holes, requests: [{ ...request, fields: { holder: { select: "/name" } } }] });
  }
  const json = { name: "{holder}", branch: "{value}", transactions: "{skip}", accounts: "{skip}" };
  const requests = [{ ...request, content_type: "application/json", json }];
  return JSON.stringify({ version: 4, holes, requests, fields: { holder: { type: "name", show: true } } });
}

/** Seconds from the login's end to each step. */
async function run(browser: Browser): Promise<Record<string, number>> {
  const session = await sessionOf(browser, demo);
  const page = await browser.open(site);
  const time = () =>
    page.evaluate(
      async (module, template, settings, vars, { typingMs, checkMs }) => {
        const { LoginSignal, proveTemplate } = (await import(module)) as typeof Package;
        const loggingIn = new LoginSignal();
        const endsAt = performance.now() + typingMs + checkMs;
        setTimeout(() => loggingIn.submitted(), typingMs);
        const login = new Promise<Package.TemplateLogin>((give) => setTimeout(give, typingMs + checkMs, { vars }));
        const options: Package.TemplateOptions = { ...settings, login, loggingIn };
        const steps: Record<string, number> = {};
        options.onProgress = ({ step }) => (steps[step] = (performance.now() - endsAt) / 1000);
        options.onPreview = () => (steps.review = (performance.now() - endsAt) / 1000);
        await proveTemplate(template, options);
        return { ...steps, proved: (performance.now() - endsAt) / 1000 };
      },
      ENTRY,
      templateFor(session),
      { ...fleet, ...choices },
      { session, pad },
      TIMES,
    );
  return throttled(browser.driver.process()!.pid!, Number(flags.slowdown), time);
}

async function downloaded(): Promise<number> {
  shaper.child.stdin.write("\n");
  return (await shaper.next<{ down: number }>()).down;
}

try {
  for (let turn = 0; turn < Number(flags.runs); turn++) {
    const browser = await Browser.launch("chromium", demo);
    try {
      const before = await downloaded();
      const times = Object.entries(await run(browser)).map(([step, seconds]) => `${step} ${seconds.toFixed(2)} s`);
      const megabytes = ((await downloaded()) - before) / 1e6;
      const costs = `largest process ${(await peaks(browser))[0]!.mebibytes} MiB; ${megabytes.toFixed(1)} MB down`;
      console.log(`${times.join(", ")}; ${costs}; load average ${loadavg()[0]!.toFixed(0)}`);
    } finally {
      await browser.driver.close();
    }
  }
} finally {
  await stopAll();
}
