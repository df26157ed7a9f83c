// The package's own workers, in real browsers. Whatever becomes of them, the lender must accept the proof.

import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";

import * as blindnotary from "blindnotary";

import { BRANDS, Browser } from "./browser.js";
import { ENTRY, servePackage, sessionOf, type Site } from "./package-site.js";
import { type Demo, startDemo, stopAll } from "./stage.js";

const SCRIPT = "/dist/helper-worker.js";
const TASK_SCRIPT = "/dist/task-worker.js";
const SEEDS_BYTES = 64;

/** Counts the pieces that workers post, and keeps the end of the last result. `ended` resolves when the package dismisses one. */
const SPY = `
  window.pieces = 0;
  Object.defineProperty(navigator, "hardwareConcurrency", { value: 2 });
  window.ended = new Promise((resolve) => {
    window.Worker = class extends Worker {
      constructor(...args) {
        super(...args);
        this.addEventListener("message", ({ data }) => {
          if (data instanceof Uint8Array) window.pieces++;
          if (data?.result) window.made = [...data.result.slice(-1000)];
        });
      }
      terminate() {
        super.terminate();
        resolve();
      }
    };
  }), undefined`;

declare const ended: Promise<void>;

let demo: Demo;

before(async () => (demo = await startDemo()));
after(stopAll);

for (const brand of BRANDS) {
  describe(brand, () => {
    let browser: Browser;
    let session: string;

    before(async () => {
      browser = await Browser.launch(brand, demo);
      session = await sessionOf(browser, demo);
    });
    after(() => browser.driver.close());

    /** Resolves with the number of pieces. With `waits`, the login comes only once the worker is gone. */
    const proveOn = async (site: Site, size: number, waits: boolean) => (await watch(site, size, waits)).pieces;

    async function watch(site: Site, size: number, waits: boolean) {
      const request = {
        url: new URL(`/api/accounts?size=${size}`, demo.bank).href,
        headers: { Cookie: "session={{session}}" },
        content_type: "application/json",
        json: { name: "{holder}", branch: "{value}", accounts: "{skip}", transactions: "{skip}" },
      };
      const fields = { holder: { type: "name", show: true } };
      const template = JSON.stringify({ version: 4, requests: [request], fields });
      const shared = { cacert: demo.read("ca.pem"), bind: "loan 7" };
      const page = await browser.open(await servePackage(site));
      await page.evaluate(SPY);
      const proof = await page.evaluate(
        async (entry, template, options, session, waits) => {
          const { proveTemplate } = (await import(entry)) as typeof blindnotary;
          const login = Promise.resolve(waits ? ended : undefined).then(() => ({ vars: { session } }));
          return [...(await proveTemplate(template, { ...options, login })).proof];
        },
        ENTRY,
        template,
        {
          ...shared,
          config: demo.read("client.toml"),
          ...demo.atOneNotary,
          relay: demo.relay,
          allow: ["harbor.test", `GET harbor.test/api/accounts?size=${size}`],
          willReview: true,
        },
        session,
        waits,
      );
      const lender = { ...shared, template, trust: demo.read("trust.json") };
      assert.ok((await blindnotary.verify(Uint8Array.from(proof), lender)).valid);
      const made = (await page.evaluate("window.made")) as number[] | undefined;
      const isFromWorker = made !== undefined && Buffer.from(proof).includes(Buffer.from(made));
      return { pieces: Number(await page.evaluate("pieces")), isFromWorker };
    }

    for (const size of [1024, 32768]) {
      test(`all its pieces are taken, and give a valid proof of ${size} bytes`, async () => {
        assert.equal(await proveOn({}, size, true), 147);
      });
    }

    test("no copy of its seeds or its pieces is left", async () => {
      const script = `
        import "${SCRIPT}";
        import { initSync } from "/wasm/blindnotary.js";
        const work = onmessage;
        onmessage = (event) => {
          work(event);
          postMessage([event.data.seeds, new Uint8Array(initSync().memory.buffer)].map((it) => it.some(Boolean)));
        };`;
      const page = await browser.open(await servePackage({ replaced: { "/own.js": script } }));
      await page.evaluate(SPY);
      const left = await page.evaluate(`(async () => {
        const [{ init, rust }, { helper }] = await Promise.all([import("/dist/module.js"), import("/dist/helper.js")]);
        await init();
        const seeds = new Uint8Array(${SEEDS_BYTES}).fill(7);
        const socket = helper(seeds);
        await socket.readable();
        const piece = socket.take();
        socket.close();
        const worker = new Worker("/own.js", { type: "module" });
        worker.postMessage({ module: rust.compiled_module(), seeds });
        const there = await new Promise((resolve) => (worker.onmessage = ({ data }) => Array.isArray(data) && resolve(data)));
        return [piece.length > 0, piece.some(Boolean), ...there];
      })()`);
      assert.deepEqual(left, [true, false, false, false]);
    });

    test("a worker starts another only in Chromium, since in Firefox that can hang it", async () => {
      const script = `
        import { helper } from "/dist/helper.js";
        Object.defineProperty(navigator, "hardwareConcurrency", { value: 2 });
        self.Worker = function () { postMessage("started") };
        try { helper(new Uint8Array(32)) } catch { postMessage("refused") }`;
      const page = await browser.open(await servePackage({ replaced: { "/own.js": script } }));
      const said = await page.evaluate(`new Promise((resolve) => {
        new Worker("/own.js", { type: "module" }).onmessage = ({ data }) => resolve(data);
      })`);
      assert.equal(said, brand === "chromium" ? "started" : "refused");
    });

    test("a page whose policy forbids workers still proves", async () => {
      assert.equal(await proveOn({ policy: "worker-src 'none'" }, 1024, false), 0);
    });

    test("so does one whose worker fails, or never answers", async () => {
      assert.equal(await proveOn({ replaced: { [SCRIPT]: "throw new Error()" } }, 1024, true), 0);
      assert.equal(await proveOn({ replaced: { [SCRIPT]: "" } }, 1024, false), 0);
    });

    test("a large page's proof is made by a worker, or by the page if the worker is forbidden or never answers", async () => {
      const sites = [{}, { policy: "worker-src 'none'" }, { replaced: { [TASK_SCRIPT]: "" } }];
      for (const site of sites) assert.equal((await watch(site, 300_000, false)).isFromWorker, site === sites[0]);
    });
  });
}
