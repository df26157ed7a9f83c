// The built package, served to a browser as a site without a bundler would serve it.

import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";

import type { Browser } from "./browser.js";
import { type Demo, listen, web } from "./stage.js";

/** Where a page of the site imports the package from. */
export const ENTRY = "/dist/index.js";

export interface Site {
  /** The content security policy. */
  policy?: string;
  /** Texts to serve in place of files, by path. */
  replaced?: Record<string, string>;
}

/** Resolves with the address of an empty page. */
export async function servePackage({ policy, replaced = {} }: Site = {}): Promise<string> {
  const server = createServer(({ url = "" }, response) => {
    const path = new URL(url, "http://localhost").pathname;
    const type = path.endsWith(".js") ? "text/javascript" : path.endsWith(".wasm") ? "application/wasm" : undefined;
    response.setHeader("Content-Type", type ?? "text/html");
    if (policy) response.setHeader("Content-Security-Policy", policy);
    response.end(type && (replaced[path] ?? readFileSync(join(web, "package", path))));
  });
  return `http://127.0.0.1:${await listen(server)}/`;
}

/** Logs in at the test bank, and resolves with the value of the session's cookie. */
export async function sessionOf(browser: Browser, demo: Demo): Promise<string> {
  const bank = await browser.open(new URL("/login", demo.bank).href);
  await bank.evaluate(async () => {
    await fetch("/login", { method: "POST", body: new URLSearchParams({ user: "ann" }) });
  });
  return (await browser.driver.cookies()).find(({ name }) => name === "session")!.value;
}
