// A cold proof in Chromium, during which the notary or the relay that it uses dies, freezes or slows down.

import type * as Package from "blindnotary";

import type { Browser } from "./browser.js";
import { Gate, type Mode } from "./gate.js";
import { ENTRY, servePackage, sessionOf } from "./package-site.js";
import { type Demo, start } from "./stage.js";

export interface Fault {
  node: "notary" | "relay";
  mode: Mode;
  /** The step at whose beginning it strikes. */
  at: Package.Progress["step"];
}

/** Two notaries and two relays, each behind a gate, and all behind one shaped link. */
export async function sickFleet(demo: Demo, link: string) {
  const [notaries, relays] = await Promise.all([gatesBefore(demo.notaries), gatesBefore(demo.relays)]);
  const shaper = start("examples/shape", link, ...[...notaries, ...relays].map(({ url }) => new URL(url).host));
  const shaped = await shaper.next<string[]>();
  const addresses = shaped.slice(0, notaries.length);
  const options = {
    config: demo.read("client.toml"),
    notaries: addresses,
    relay: shaped.slice(notaries.length).map((address) => `ws://${address}`),
    cacert: demo.read("ca.pem"),
    secrets: "random" as const,
    reveal: ["/accounts/0/balance"],
    agree: ["layout"],
  };
  const nodes = JSON.parse(demo.read("nodes.json")) as { name: string; addr: string }[];
  const names = demo.notaries.map((address) => nodes.find(({ addr }) => address.endsWith(addr))!.name);
  const site = await servePackage();

  /** Resolves with the wait in seconds, when each step began, the proof's value, and whether the fault struck. */
  return async function proveThrough(browser: Browser, fault: Fault | undefined) {
    const cookie = `session=${await sessionOf(browser, demo)}; pad=${"x".repeat(1800)}`;
    const request = { url: new URL("/api/accounts?size=32768", demo.bank).href, headers: { Cookie: cookie } };
    const page = await browser.open(site);
    let notary: Gate | undefined;
    let struck: Gate | undefined;
    await page.exposeFunction("heard", ({ step, message }: Package.Progress) => {
      if (step === "preparing") notary ??= notaries[names.findIndex((name) => message.endsWith(name))];
      if (step !== fault?.at || struck) return;
      struck = fault.node === "notary" ? notary! : (relays.find((gate) => gate === lastRelay) ?? relays[0]!);
      if (fault.mode === "down") struck.cut();
      struck.mode = fault.mode;
    });
    let lastRelay: Gate | undefined;
    for (const gate of relays) gate.onRequest = () => void (lastRelay = gate);
    const proving = page.evaluate(
      async (request, options: Package.ProveOptions, module) => {
        const started = performance.now();
        const { prove } = (await import(module)) as typeof Package;
        const steps: string[] = [];
        options.onProgress = (progress) => {
          steps.push(`${progress.step} ${((performance.now() - started) / 1000).toFixed(2)}`);
          (Reflect.get(window, "heard") as (progress: Package.Progress) => void)(progress);
        };
        const { view, attempts } = await prove(request, options);
        return { seconds: (performance.now() - started) / 1000, attempts, steps, fields: view.fields };
      },
      request,
      options,
      ENTRY,
    );
    const proved = await proving.finally(() => [...notaries, ...relays].forEach((gate) => gate.reset()));
    return { ...proved, hasStruck: struck !== undefined };
  };
}

function gatesBefore(addresses: string[]): Promise<Gate[]> {
  return Promise.all(addresses.map((address) => Gate.before(address)));
}
