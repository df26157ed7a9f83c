// Counts of lost sessions in Node, in the files that the native packages use: crates/client/src/state.rs.

import { mkdirSync, readdirSync, readFileSync, rmSync, statSync, writeFileSync } from "node:fs";
import { homedir } from "node:os";
import { isAbsolute, join } from "node:path";

const LIFETIME_MS = 24 * 3_600_000;

let isSwept = false;

function folder(): string {
  const given = process.env.XDG_STATE_HOME ?? "";
  return join(isAbsolute(given) ? given : join(homedir(), ".local/state"), "blindnotary/package-sessions");
}

export function read(name: string): number {
  try {
    const path = join(folder(), name);
    if (Math.abs(Date.now() - statSync(path).mtimeMs) > LIFETIME_MS) rmSync(path);
    return Number(readFileSync(path, "utf8")) >>> 0;
  } catch {
    return 0;
  }
}

export function write(name: string, lost: number): void {
  try {
    if (lost === 0) return rmSync(join(folder(), name));
    mkdirSync(folder(), { recursive: true });
    writeFileSync(join(folder(), name), String(lost));
    if (!isSwept) readdirSync(folder()).forEach((other) => read(other));
    isSwept = true;
  } catch {
    // With no place for it, the count lasts as long as the program.
  }
}
