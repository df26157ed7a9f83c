// What the extension keeps on disk. It is in IndexedDB, because a content script, which runs in the marketplace's
// process, can write to `chrome.storage`.

import type { Counts } from "blindnotary/host";
import { get, setMany, update } from "idb-keyval";

/** The key of the bank's tabs in `chrome.storage.session`, which ends with their ids, and which no content script reaches. */
export const BANK_TABS = "bank-tabs";

/** The patterns of the sites that were asked for at run time. */
type Borrowed = string[];
/** Counts of lost sessions, and when each was written. */
export type Ledger = Counts["logins"];

interface Stored {
  borrowed: Borrowed;
  "lost-sessions": Ledger;
  "unclaimed-sessions": Ledger;
}

export function load<Key extends keyof Stored>(key: Key): Promise<Stored[Key] | undefined> {
  return get(key);
}

/** Resolves once the change is committed. No other comes between its reading and its writing. */
export function change<Key extends keyof Stored>(key: Key, how: (old?: Stored[Key]) => Stored[Key]): Promise<void> {
  return update(key, how);
}

/** Resolves once all of these are committed, together. */
export function replace(values: Partial<Stored>): Promise<void> {
  return setMany(Object.entries(values));
}

/** Takes over the sites that release 0.3.0 listed in `chrome.storage`. */
export async function migrate(): Promise<void> {
  const old = await chrome.storage.local.get<Partial<Stored>>(null);
  if (Object.keys(old).length === 0) return;
  await change("borrowed", (now = []) => [...now, ...(old.borrowed ?? [])]);
  await chrome.storage.local.clear();
}
