// Real processes for the tests: `blindnotary demo --browser`, and the commands beside it.

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import type { Server } from "node:http";
import type { AddressInfo, Server as Tcp } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

export const web = join(import.meta.dirname, "..");
export const binaries = process.env.BLINDNOTARY_BIN_DIR ?? join(web, "../target/release");

/** Only a test that fails waits this long. */
export const PATIENCE_MS = Number(process.env.PATIENCE_MS ?? 120_000);

const children: ChildProcess[] = [];

/** Starts a program. `line` gives each line that it prints in turn, and `next` reads one as JSON. */
export function start(program: string, ...args: string[]) {
  const child = spawn(join(binaries, program), args, { stdio: ["pipe", "pipe", "inherit"] });
  children.push(child);
  const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
  const line = async () => String((await lines.next()).value);
  return { child, line, next: async <T>() => JSON.parse(await line()) as T };
}

/** Starts another Harbor, whose certificates are in `dir`, and resolves with its port. */
export async function startBank(dir: string, ...flags: string[]): Promise<number> {
  const line = await start("harbor", "--dir", dir, "--listen", "127.0.0.1:0", ...flags).line();
  return Number(new URL(line.replace(/^url +/, "")).port);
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
  /** The public half of `amend.key`. */
  amend_key: string;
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
    /** For a test that counts sessions. With a second notary, a busy machine would add a spare, or a failover. */
    atOneNotary: { notaries: printed.notaries.slice(0, 1) },
    /** Runs a command in the demo's folder, and returns its JSON. */
    run: <T>(...args: string[]) =>
      JSON.parse(
        execFileSync(join(binaries, "blindnotary"), [...args, "--json"], {
          cwd: printed.dir,
          env: { ...process.env, XDG_STATE_HOME: printed.dir },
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

/** The `allow` of a borrower who has named the host of each of the template's requests, and approved each GET. */
export function approving(template: string): string[] {
  const { requests } = JSON.parse(template) as { requests: { url: string }[] };
  const addresses = requests.map(({ url }) => url.replace(/^https:\/\/([^:/]+)(:\d+)?/, "$1"));
  return addresses.flatMap((it) => [it.split("/")[0]!, `GET ${it}`]);
}
