// The amendments that an officer has signed on this page. The browser stores them, and never the key.

import { createStore, del, entries, set } from "idb-keyval";

import { otherTabs } from "./kept.js";

const store = createStore("blindnotary-amendments", "amendments");
/** Those that the browser wouldn't store. */
const unstored = new Set<string>();

/** The amendments that were signed on this page, of any template. Their signatures are checked at each use. */
export async function signedHere(): Promise<string[]> {
  const stored = await entries<string>(store).catch(() => []);
  return [...new Set([...stored.map(([text]) => text), ...unstored])];
}

export async function keep(amendment: string): Promise<void> {
  await set(amendment, true, store).catch(() => unstored.add(amendment));
  otherTabs.postMessage("signed");
}

export async function forget(amendment: string): Promise<void> {
  if (!unstored.delete(amendment)) await del(amendment, store);
  otherTabs.postMessage("signed");
}
