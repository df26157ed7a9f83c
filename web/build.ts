// From the built package, bundles what make-extension.ts and make-lender.ts need.

import { createHash } from "node:crypto";
import { cpSync, mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";

import { type BuildOptions, build, buildSync } from "esbuild";

import { flowModule } from "./flow-module.js";

process.chdir(import.meta.dirname);
rmSync("dist", { recursive: true, force: true });
const WASM = "package/wasm/blindnotary_bg.wasm";

// Classic scripts, because a page from file:// can't start a module worker. They aren't minified, so that
// whoever relies on them can read them.
const common = {
  bundle: true,
  target: "es2022",
  define: { "import.meta.url": "self.location.href" },
} satisfies BuildOptions;

function bundle(entry: string, constants: Record<string, string> = {}): string {
  const defined = Object.entries(constants).map(([name, text]) => [name, JSON.stringify(text)] as const);
  const define = { ...common.define, ...Object.fromEntries(defined) };
  return buildSync({ ...common, entryPoints: [entry], define, write: false }).outputFiles[0]!.text;
}

async function buildExtension(browser: string, hasThreads: boolean): Promise<void> {
  const outdir = `dist/borrower/${browser}`;
  const { wasm, bindings } = flowModule(hasThreads ? "threads" : "flow");
  const options = { ...common, ...bindings, outdir, define: { ...common.define, HAS_THREADS: String(hasThreads) } };
  const sources = ["background.ts", "worker.ts", "content.ts", "flow.ts", "style.css"];
  if (hasThreads) sources.push("thread.ts");
  await build({ ...options, entryPoints: sources.map((name) => `extension/${name}`) });
  await build({ ...options, entryPoints: ["package/dist/helper-worker.js"] });
  for (const name of ["flow.html", "icon.png"]) cpSync(`extension/${name}`, `${outdir}/${name}`);
  cpSync(wasm, `${outdir}/blindnotary.wasm`);
}

/** One file, whose policy allows exactly its own script and style. */
function buildLender(): void {
  const script = bundle("lender/main.ts", { WORKER_SOURCE: bundle("lender/worker.ts") });
  const style = bundle("lender/style.css");
  const hash = (text: string) => `'sha256-${createHash("sha256").update(text).digest("base64")}'`;
  const policy = [
    "default-src 'none'",
    `script-src ${hash(script)} 'wasm-unsafe-eval'`,
    `style-src ${hash(style)}`,
    "worker-src blob:",
    "img-src data:",
    "base-uri 'none'",
    "form-action 'none'",
    "require-trusted-types-for 'script'",
    "trusted-types worker",
  ];
  const module = gzipSync(readFileSync(WASM), { level: 9 }).toString("base64");
  const parts: Record<string, string> = {
    policy: `<meta http-equiv="Content-Security-Policy" content="${policy.join("; ")}" />`,
    icon: `<link rel="icon" href="data:image/png;base64,${readFileSync("extension/icon.png", "base64")}" />`,
    style: `<style>${style}</style>`,
    script: `<script type="text/plain" id="module">${module}</script>\n<script>${script}</script>`,
  };
  const page = readFileSync("lender/index.html", "utf8").replace(/<!-- (\w+) -->/g, (_, name: string) => parts[name]!);
  mkdirSync("dist/lender");
  writeFileSync("dist/lender/index.html", page);
}

await buildExtension("chromium", !process.env.BLINDNOTARY_STABLE);
await buildExtension("firefox", false);
buildLender();
