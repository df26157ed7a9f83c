// JavaScriptCore on x86-64 Linux can corrupt WebAssembly's locals: see signal-stack.c.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { listen, startDemo, stopAll, until, web } from "../../test/stage.js";
import type { Engine } from "./engine.js";
import { webkit } from "./webkit.js";

let engine: Engine;
before(async () => (engine = await webkit(await startDemo())));
after(() => Promise.all([engine?.stop(), stopAll()]));

/**
 * The result of an asynchronous function's body, in a page that can import the npm package. It may take as long
 * as it keeps raising `window.progress`.
 */
async function inPage(body: string): Promise<unknown> {
  const server = createServer(({ url = "" }, response) => {
    const type = url.endsWith(".js") ? "text/javascript" : url.endsWith(".wasm") ? "application/wasm" : undefined;
    const page = `<script>(async () => { ${body} })().catch(String).then((it) => (window.result = [it]))</script>`;
    response.setHeader("Content-Type", type ?? "text/html").end(type ? readFileSync(join(web, "package", url)) : page);
  });
  const view = await engine.open({ uri: `http://localhost:${await listen(server)}/` }, () => {});
  let state: unknown = 0;
  while (!Array.isArray(state)) {
    const next = `window.result ?? (window.progress > ${Number(state)} && window.progress)`;
    state = await until("the script to go on", () => view.evaluate(next));
  }
  await view.remove();
  return state[0];
}

/** A module whose `f` copies its argument to 100 locals, calls an empty function often, and returns the locals' sum. */
function summingModule(calls: number): number[] {
  const sized = (bytes: number[]) => [(bytes.length & 127) | 128, bytes.length >> 7, ...bytes];
  const locals = Array.from({ length: 100 }, (_, index) => index + 1);
  const [GET, SET, CALL, ADD, END, I32] = [0x20, 0x21, 0x10, 0x6a, 0x0b, 0x7f] as const;
  const code = [
    ...[1, locals.length, I32],
    ...locals.flatMap((local) => [GET, 0, SET, local]),
    ...Array.from({ length: calls }, () => [CALL, 0]).flat(),
    ...[GET, 1, ...locals.slice(1).flatMap((local) => [GET, local, ADD]), END],
  ];
  return [
    ...Buffer.from("\0asm\x01\0\0\0"),
    ...[1, ...sized([2, 0x60, 0, 0, 0x60, 1, I32, 1, I32])],
    ...[3, ...sized([2, 0, 1])],
    ...[7, ...sized([1, 1, "f".charCodeAt(0), 0, 1])],
    ...[10, ...sized([2, ...sized([0, END]), ...sized(code)])],
  ];
}

test("the tests' WebKit keeps a worker's locals while other workers' code is compiled", async () => {
  // Each compilation makes the engine signal every worker, and wait for it. A faulty engine gets about six sums wrong.
  const worker = `const bytes = new Uint8Array(${JSON.stringify(summingModule(3000))});
    let wrong = 0;
    for (let round = 0; round < 300; round++) {
      if (round % 10 === 0) postMessage("progress");
      const { f } = new WebAssembly.Instance(new WebAssembly.Module(bytes)).exports;
      for (let number = 1; number <= 1000; number++) wrong += f(number) !== 100 * number;
    }
    postMessage(wrong);`;
  const wrong = await inPage(`const source = URL.createObjectURL(new Blob([${JSON.stringify(worker)}]));
    window.progress = 0;
    const run = () => new Promise((resolve) => {
      new Worker(source).onmessage = ({ data }) => (data === "progress" ? window.progress++ : resolve(data));
    });
    return Promise.all([run(), run(), run(), run()]);`);
  assert.deepEqual(wrong, [0, 0, 0, 0]);
});

test("the package gives no verdict in that engine", { skip: process.arch !== "x64" }, async () => {
  const verdict = `const { verify } = await import("/dist/index.js"); await verify(new Uint8Array(1), { trust: "" })`;
  assert.match(String(await inPage(verdict)), /can compute a wrong verdict on x86-64 Linux/);
});
