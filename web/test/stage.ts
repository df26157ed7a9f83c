// Real processes for the tests: `blindnotary demo --browser`, and the commands beside it.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import type { Server } from "node:http";
import { type AddressInfo, createServer, type Server as Tcp } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

export const web = join(import.meta.dirname, "..");
export const binaries = process.env.BLINDNOTARY_BIN_DIR ?? join(web, "../target/release");

/** Only a test that fails waits this long. */
const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 120_000);

const children: ChildProcess[] = [];

/** Starts a program that prints JSON lines. `next` gives each in turn. */
export function start(program: string, ...args: string[]) {
  const child = spawn(join(binaries, program), args, { stdio: ["pipe", "pipe", "inherit"] });
  children.push(child);
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  return { child, next: async <T>() => JSON.parse(String((await lines.next()).value)) as T };
}

export async function stopAll(): Promise<void> {
  const running = children.splice(0).filter((child) => child.exitCode === null && child.signalCode === null);
  await Promise.all(running.map((child) => (child.kill(), once(child, "exit"))));
}

/** What `demo --browser --json` prints. */
interface Printed {
  dir: string;
  marketplace: string;
  officer_password: string;
  bank: string;
  relay: string;
  relays: string[];
  notaries: string[];
  chromium_flags: string[];
}

export type Demo = Awaited<ReturnType<typeof startDemo>>;

export async function startDemo() {
  const printed = await start("blindnotary", "demo", "--browser", "--json").next<Printed>();
  const file = (name: string) => join(printed.dir, name);
  return {
    ...printed,
    file,
    read: (name: string) => readFileSync(file(name), "utf8"),
    port: new URL(printed.bank).port,
    /** Runs a command in the demo's folder, and returns its JSON. */
    run: <T>(...args: string[]) =>
      JSON.parse(
        execFileSync(join(binaries, "blindnotary"), [...args, "--json"], {
          cwd: printed.dir,
          encoding: "utf8",
          stdio: "pipe",
        }),
      ) as T,
  };
}

/** Resolves with the port. */
export async function listen(server: Server | Tcp): Promise<number> {
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  return (server.address() as AddressInfo).port;
}

export async function freePort(): Promise<number> {
  const server = createServer();
  const port = await listen(server);
  await once(server.close(), "close");
  return port;
}

/** The first truthy result. An error counts as none, since a page may be loading. */
export async function until<T>(what: string, look: () => T | Promise<T>) {
  let trouble = "";
  for (const started = Date.now(); Date.now() - started < PATIENCE_MS; await sleep(20)) {
    try {
      const found = await look();
      if (found) return found;
    } catch (error) {
      trouble = ` (${String(error)})`;
    }
  }
  throw new Error(`waited in vain for ${what}${trouble}`);
}
