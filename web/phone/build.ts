// Writes src/generated.ts: the scripts in page/ and the prover as strings, which any bundler can carry into an app.

import { createHash } from "node:crypto";
import { readFileSync, statSync, writeFileSync } from "node:fs";

import { build } from "esbuild";

import { flowModule } from "../flow-module.js";
import { INVISIBLE } from "../ui/text.js";

process.chdir(import.meta.dirname);
const { wasm, bindings } = flowModule("flow");

async function bundle(entry: string, constants: Record<string, string | number> = {}): Promise<string> {
  const texts = Object.entries({ ...constants, "import.meta.url": "http://localhost/" });
  const define = Object.fromEntries(texts.map(([name, text]) => [name, JSON.stringify(text)]));
  const built = await build({
    ...bindings,
    entryPoints: [entry],
    bundle: true,
    target: "es2022",
    define,
    write: false,
  });
  return built.outputFiles[0]!.text;
}

/** A page whose policy allows only its own script, and what is `allowed`. */
function page(script: string, allowed: string, data = ""): string {
  const hash = createHash("sha256").update(script).digest("base64");
  const policy = `default-src 'none'; script-src 'sha256-${hash}' 'wasm-unsafe-eval'; ${allowed}`;
  const head = `<meta charset="utf-8"><meta http-equiv="Content-Security-Policy" content="${policy}">`;
  return `<!doctype html>${head}${data}<script>${script}</script>`;
}

// A parser needs several times the memory of its longest text.
const pieces = readFileSync(`${wasm}.gz`, "base64").match(/.{1,65536}/g)!;
const worker = await bundle("page/worker.ts", {
  MODULE_LENGTH: statSync(wasm).size,
  HELPER_SOURCE: await bundle("../package/dist/helper-worker.js"),
});
const texts = {
  BANK_SCRIPT: await bundle("page/bank.ts"),
  MARKETPLACE_SCRIPT: await bundle("page/marketplace.ts"),
  ERRAND_PAGE: page(await bundle("page/errand.ts"), "connect-src 'self'"),
  PROVER_PAGE: page(
    await bundle("page/prover.ts", { WORKER_SOURCE: worker }),
    "worker-src blob:; connect-src ws: wss:",
    pieces.map((piece) => `<script type="text/plain" class="module">${piece}</script>`).join(""),
  ),
};
const lines = Object.entries(texts).map(([name, text]) => `export const ${name}: string = ${JSON.stringify(text)};\n`);
writeFileSync("src/generated.ts", `${lines.join("")}export const INVISIBLE = ${String(INVISIBLE)};\n`);
