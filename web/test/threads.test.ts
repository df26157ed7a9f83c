// The workers that share the module's memory in Chromium's extension. The other tests of that extension prove with them.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { pathToFileURL } from "node:url";
import { Worker } from "node:worker_threads";

import { verify } from "blindnotary";

import { flowModule } from "../flow-module.js";
import { Browser } from "./browser.js";
import { begin, decide, FLOW, LOAN, Market, request } from "./market.js";
import { type Demo, startDemo, stopAll } from "./stage.js";

const skip = !!process.env.BLINDNOTARY_STABLE;

test("every worker's stack is wiped", { skip }, async () => {
  const { wasm } = flowModule("threads");
  const bindings = pathToFileURL(wasm.replace("_bg.wasm", ".js")).href;
  const rust = (await import(bindings)) as {
    initSync(options: object): { memory: WebAssembly.Memory };
    thread_stack_size(): number;
    start_pool(workers: number): void;
    wipe_stacks(): void;
  };
  const module = new WebAssembly.Module(readFileSync(wasm));
  const { memory } = rust.initSync({ module });
  const size = rust.thread_stack_size();
  const script = `
    const { parentPort, workerData } = require("node:worker_threads");
    import(${JSON.stringify(bindings)}).then((rust) => (rust.initSync(workerData), parentPort.postMessage(0), rust.serve()));`;
  const workers: Worker[] = [];
  /** Places in each stack. It begins a little before what its worker adds to the memory, and only its end is in use. */
  const places: number[] = [];
  while (workers.length < 3) {
    const start = memory.grow(0) << 16;
    workers.push(
      new Worker(script, { eval: true, execArgv: [], workerData: { module, memory, thread_stack_size: size } }),
    );
    await once(workers.at(-1)!, "message");
    memory.grow(0);
    for (let at = 0; at < (3 * size) / 4; at += 4096) places.push(start + at);
  }
  try {
    rust.start_pool(workers.length);
    const bytes = new Uint8Array(memory.buffer);
    for (const at of places) bytes[at] = 0xaa;
    rust.wipe_stacks();
    assert.equal(places.filter((at) => bytes[at] === 0xaa).length, 0);
  } finally {
    await Promise.all(workers.map((worker) => worker.terminate()));
  }
});

describe("Chromium's extension", { skip }, () => {
  let demo: Demo;
  let market: Market;

  before(async () => (market = await Market.start((demo = await startDemo()))));
  after(stopAll);

  async function withScript(change: (file: string) => void, work: (browser: Browser) => Promise<void>): Promise<void> {
    const extension = join(market.makeExtension("threads"), "chromium");
    change(join(extension, "thread.js"));
    const browser = await Browser.launch("chromium", demo, extension);
    await work(browser).finally(() => browser.driver.close());
  }

  test("proves alone if its helpers can't be started", () =>
    withScript(rmSync, async (browser) => {
      const template = demo.read("harbor-classic.json");
      const { flow, answer } = await begin(browser, market.origin, await market.ask(template), "ann");
      await decide(flow, "Share");
      const lender = { template, bind: LOAN, trust: demo.read("trust.json"), cacert: demo.read("ca.pem") };
      assert.ok((await verify((await answer()).proof!, lender)).genuine);
    }));

  test("says so if a helper fails, and doesn't wait for it", () =>
    withScript(
      (file) => writeFileSync(file, "onmessage = () => { throw new Error('out of memory') }"),
      async (browser) => {
        await request(browser, market.origin, await market.ask(demo.read("harbor-classic.json")));
        const flow = await browser.tab(FLOW);
        await flow.waitForFunction(() => document.body.textContent.includes("out of memory"));
      },
    ));
});
