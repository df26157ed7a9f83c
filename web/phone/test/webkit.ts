// WebKitGTK as iOS's WKWebView, with the same user scripts, message handlers and cookie store. webkit.gjs holds it.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { connect } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream";

import { type Demo, listen } from "../../test/stage.js";
import { type Engine, SIZE, type ViewEvent } from "./engine.js";

/** WebKit has no rules for names, so a proxy takes every host to this machine. */
function loopbackProxy(): Promise<number> {
  const proxy = createServer((_, response) => response.writeHead(502).end());
  proxy.on("connect", ({ url = "" }, client) => {
    client.write("HTTP/1.1 200 OK\r\n\r\n");
    pipeline(client, connect(Number(url.split(":")[1]), "127.0.0.1"), client, () => {});
  });
  return listen(proxy);
}

/** Builds the library without which this engine now and then corrupts WebAssembly's values, and returns its path. */
function signalStack(demo: Demo): string {
  const [source, library] = [join(import.meta.dirname, "signal-stack.c"), demo.file("signal-stack.so")];
  execFileSync("cc", ["-Wall", "-Wextra", "-Werror", "-shared", "-fPIC", source, "-o", library]);
  return library;
}

export async function webkit(demo: Demo): Promise<Engine> {
  const command = [
    "--auto-servernum",
    "gjs",
    join(import.meta.dirname, "webkit.gjs"),
    `http://127.0.0.1:${await loopbackProxy()}`,
  ];
  const env = {
    ...process.env,
    WEBKIT_DISABLE_COMPOSITING_MODE: "1",
    NO_AT_BRIDGE: "1",
    LC_ALL: "C.UTF-8",
    LD_PRELOAD: signalStack(demo),
  };
  const child = spawn("xvfb-run", command, { env, stdio: ["pipe", "pipe", "inherit"] });
  const listeners: ((value: never) => void)[] = [];
  createInterface(child.stdout).on("line", (line) => {
    if (!line.startsWith("{")) return void (line && console.error(line));
    const { to, value } = JSON.parse(line) as { to: number; value: never };
    listeners[to]!(value);
  });
  const call = <Result>(name: string, ...args: unknown[]) =>
    new Promise<Result>((resolve) =>
      child.stdin.write(`${JSON.stringify({ from: listeners.push(resolve) - 1, name, args })}\n`),
    );
  return {
    async open(source, hear: (event: ViewEvent) => void) {
      const id = listeners.push(hear) - 1;
      await call("open", id, source, SIZE);
      return {
        evaluate: (script) => call("evaluate", id, script),
        screenshot: (path) => call("screenshot", id, path),
        remove: () => call("remove", id),
      };
    },
    cookies: (url) => call("cookies", url),
    setCookie: (cookie) => call("setCookie", cookie),
    clearCookies: () => call("clearCookies"),
    clearCache: () => call("clearCache"),
    stop: () => (child.stdin.end(), once(child, "exit")),
  };
}
