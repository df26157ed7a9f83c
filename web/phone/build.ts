// Writes src/generated.ts: the scripts in page/ and the prover as strings, which any bundler can carry into an app.

import { createHash } from "node:crypto";
import { readFileSync, writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";

import { buildSync } from "esbuild";

import { INVISIBLE } from "../ui/text.js";

process.chdir(import.meta.dirname);

function bundle(entry: string, constants: Record<string, string> = {}): string {
  const texts = Object.entries({ ...constants, "import.meta.url": "http://localhost/" });
  const define = Object.fromEntries(texts.map(([name, text]) => [name, JSON.stringify(text)]));
  return buildSync({ entryPoints: [entry], bundle: true, target: "es2022", define, write: false }).outputFiles[0]!.text;
}

/** A page whose policy allows only its own script, and what is `allowed`. */
function page(script: string, allowed: string, data = ""): string {
  const hash = createHash("sha256").update(script).digest("base64");
  const policy = `default-src 'none'; script-src 'sha256-${hash}' 'wasm-unsafe-eval'; ${allowed}`;
  const head = `<meta charset="utf-8"><meta http-equiv="Content-Security-Policy" content="${policy}">`;
  return `<!doctype html>${head}${data}<script>${script}</script>`;
}

const module = gzipSync(readFileSync("../package/wasm/blindnotary_bg.wasm"), { level: 9 }).toString("base64");
const worker = bundle("page/worker.ts", { HELPER_SOURCE: bundle("../package/dist/helper-worker.js") });
const texts = {
  BANK_SCRIPT: bundle("page/bank.ts"),
  MARKETPLACE_SCRIPT: bundle("page/marketplace.ts"),
  ERRAND_PAGE: page(bundle("page/errand.ts"), "connect-src 'self'"),
  PROVER_PAGE: page(
    bundle("page/prover.ts", { WORKER_SOURCE: worker }),
    "worker-src blob:; connect-src data: ws: wss:",
    `<script type="text/plain" id="module">${module}</script>`,
  ),
};
const lines = Object.entries(texts).map(([name, text]) => `export const ${name}: string = ${JSON.stringify(text)};\n`);
writeFileSync("src/generated.ts", `${lines.join("")}export const INVISIBLE = ${String(INVISIBLE)};\n`);
