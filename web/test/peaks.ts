// How much memory Chromium's pages have taken, on Linux.

import { readFileSync } from "node:fs";

import type { Browser } from "./browser.js";

/** The most that each page's process has had resident, with the browser's shared code. The largest comes first. */
export async function peaksMiB({ driver }: Browser): Promise<number[]> {
  const { processInfo } = await (await driver.target().createCDPSession()).send("SystemInfo.getProcessInfo");
  const pages = processInfo.filter(({ type }) => type === "renderer");
  const peaks = pages.map(({ id }) => /VmHWM:\s*(\d+)/.exec(readFileSync(`/proc/${id}/status`, "utf8"))![1]);
  return peaks.map((kibibytes) => Number(kibibytes) >> 10).sort((a, b) => b - a);
}
