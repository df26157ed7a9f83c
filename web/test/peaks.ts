// How much memory Chromium's pages have taken, on Linux.

import { readdirSync, readFileSync } from "node:fs";

import type { Browser } from "./browser.js";

/** A thread may end while it is being looked at. */
function isWorker(pid: number, thread: string): boolean {
  try {
    return readFileSync(`/proc/${pid}/task/${thread}/comm`, "utf8").startsWith("DedicatedWorker");
  } catch {
    return false;
  }
}

/** The most that each page's process has had resident, with the browser's shared code. The largest comes first. */
export async function peaks({ driver }: Browser): Promise<{ mebibytes: number; hasWorker: boolean }[]> {
  const { processInfo } = await (await driver.target().createCDPSession()).send("SystemInfo.getProcessInfo");
  const pages = processInfo.filter(({ type }) => type === "renderer");
  const measured = pages.map(({ id }) => ({
    mebibytes: Number(/VmHWM:\s*(\d+)/.exec(readFileSync(`/proc/${id}/status`, "utf8"))![1]) >> 10,
    hasWorker: readdirSync(`/proc/${id}/task`).some((thread) => isWorker(id, thread)),
  }));
  return measured.sort((a, b) => b.mebibytes - a.mebibytes);
}
