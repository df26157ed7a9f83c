// The smaller WebAssembly module, which only hosts a borrower's flow. The extension and the phone's package carry it.

import { join } from "node:path";

const FOLDER = join(import.meta.dirname, "package/wasm/flow");

export const FLOW_WASM = join(FOLDER, "blindnotary_bg.wasm");

/** What the plugin needs of esbuild, of which each package has its own copy. */
interface Build {
  onResolve(options: { filter: RegExp }, resolve: () => { path: string }): void;
}

/** Makes esbuild bundle this module's bindings in place of the full one's. */
export const flowBindings = {
  plugins: [
    {
      name: "flow-bindings",
      setup: (build: Build) =>
        build.onResolve({ filter: /\/wasm\/blindnotary\.js$/ }, () => ({ path: join(FOLDER, "blindnotary.js") })),
    },
  ],
  // The package's other functions name exports that this module lacks. No host calls them.
  logOverride: { "import-is-undefined": "silent" as const },
};
