// The WebAssembly modules that only host a borrower's flow. The extension and the phone's package carry them.

import { join } from "node:path";

/** What the plugin needs of esbuild, of which each package has its own copy. */
interface Build {
  onResolve(options: { filter: RegExp }, resolve: () => { path: string }): void;
}

/** A module's file, and the options that make esbuild bundle its bindings in place of the full one's. */
export function flowModule(name: "flow" | "threads") {
  const folder = join(import.meta.dirname, "package/wasm", name);
  const setup = (build: Build) =>
    build.onResolve({ filter: /\/wasm\/blindnotary\.js$/ }, () => ({ path: join(folder, "blindnotary.js") }));
  return {
    wasm: join(folder, "blindnotary_bg.wasm"),
    bindings: {
      plugins: [{ name: "flow-bindings", setup }],
      // The package's other functions name exports that this module lacks. No host calls them.
      logOverride: { "import-is-undefined": "silent" as const },
    },
  };
}
