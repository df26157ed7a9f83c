import { usage } from "./module.js";

/**
 * Throws in JavaScriptCore on x86-64 Linux, whose version 2.50 now and then corrupts WebAssembly's values, so that a
 * verdict could be wrong. A script can't tell that engine's versions apart.
 */
export function checkEngine(): void {
  // Only its errors have a `line`.
  const isJavaScriptCore = "line" in new Error();
  if (isJavaScriptCore && globalThis.navigator?.platform === "Linux x86_64") {
    throw usage("WebKit and Bun can compute a wrong verdict on x86-64 Linux; verify in Chrome, Firefox or Node");
  }
}
