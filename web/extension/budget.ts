// How many sessions a login has lost, across tabs, asks and restarts. A notary can test a guess in each.
// The library counts them, enforces the limit, and says which values make up a login. This only keeps its count.
//
// Any of those values may be a password or come from a PIN, and a hash on disk would confirm a guess at it. So a row on
// disk has only four bits of its value's hash. The rest stays in memory, and tells apart the logins that have those bits
// in common for as long as the browser runs.

import type { Taken, Template } from "blindnotary";

import { change, type Ledger, load } from "./storage.js";

/** A login is remembered this long after its last loss. */
const MEMORY_MS = 24 * 3600_000;
/** A row for each credential, so that no change to the others hides it. Its key is four bits and a random name. */
const OF_LOGINS = "lost-sessions";
/** By the hash of each place of a credential. */
const UNCLAIMED = "unclaimed-sessions";
/** The alarm for `forget`. It repeats, in case the browser stops the background before that is done. */
const ALARM = "forget";
const REPEATING = { periodInMinutes: 10 };

type Name = typeof OF_LOGINS | typeof UNCLAIMED;

export interface StoredCount {
  lost: number;
  /** Stores a new count, which the library gives. */
  store: (lost: number) => Promise<void>;
}

/**
 * The count of a login, at all the sites that it is sent to. Only one tab at a time may call this: the one that holds
 * the access. `isAfresh` says that the borrower was told to log in afresh, and has since submitted a login. If a
 * credential is new after that, those that stayed the same, such as a device's cookie, lose their counts unless they
 * are passwords.
 */
export async function storedCount({ credentials, passwords }: Taken, isAfresh: boolean): Promise<StoredCount> {
  const before = current(await load(OF_LOGINS));
  const hashes = await chrome.storage.session.get<Record<string, string>>(Object.keys(before));
  const parts = await Promise.all(
    [...new Set(credentials)].map(async (value) => {
      const whole = await hash(value);
      const bits = `${whole[0]} `;
      const rows = Object.keys(before).filter((key) => key.startsWith(bits) && (hashes[key] ?? whole) === whole);
      return { whole, rows, key: bits + crypto.randomUUID(), isPassword: passwords.includes(value) };
    }),
  );
  const isNew = isAfresh && parts.some(({ rows }) => rows.length === 0);
  const outlived = parts.flatMap(({ rows, isPassword }) => (isNew && !isPassword ? rows : []));
  if (outlived.length > 0) await write(OF_LOGINS, outlived, 0);
  const counted = parts.flatMap(({ rows }) => rows).filter((key) => !outlived.includes(key));
  const lost = Math.max(0, ...counted.map((key) => before[key]!.lost));
  await chrome.storage.session.set(Object.fromEntries(parts.map(({ key, whole }) => [key, whole])));
  const keys = parts.map(({ key }) => key);
  return { lost, store: (now) => write(OF_LOGINS, keys, now > lost ? now : 0) };
}

/**
 * The sessions that failed in a handshake before their login came, which the next login in the same places pays for.
 * Otherwise a page could make a notary's wrong guess free, by ending this tab with another ask, or by having some
 * other cookie pay.
 */
export async function unclaimedCount({ loginPlaces, requests }: Template): Promise<StoredCount> {
  const keys = await Promise.all((loginPlaces.length > 0 ? loginPlaces : requests.map(({ host }) => host)).map(hash));
  const before = current(await load(UNCLAIMED));
  const lost = Math.max(0, ...keys.map((key) => before[key]?.lost ?? 0));
  return { lost, store: (now) => write(UNCLAIMED, keys, now) };
}

/** Deletes the counts that have run out, and sets the alarm for the next. */
export async function forget(): Promise<void> {
  const rows: Ledger[string][] = [];
  for (const name of [OF_LOGINS, UNCLAIMED] as const) {
    await change(name, current);
    rows.push(...Object.values((await load(name)) ?? {}));
  }
  if (rows.length === 0) return;
  await chrome.alarms.create(ALARM, { ...REPEATING, when: Math.min(...rows.map(({ at }) => at)) + MEMORY_MS });
}

/** Drops the hashes that have no row, and stops the alarm if no count is left. No tab may hold the access meanwhile, since it could be writing one. */
export async function rest(): Promise<void> {
  const ledgers = await Promise.all([load(OF_LOGINS), load(UNCLAIMED)]);
  const hashed = Object.keys(await chrome.storage.session.get(null));
  await chrome.storage.session.remove(hashed.filter((key) => !ledgers[0]?.[key]));
  if (ledgers.every((ledger) => Object.keys(ledger ?? {}).length === 0)) await chrome.alarms.clear(ALARM);
}

/** The rows that still count. One that a wrong clock dated far ahead doesn't, or it would stay until then. */
function current(ledger: Ledger = {}): Ledger {
  const rows = Object.entries(ledger).filter(([, { lost, at }]) => lost > 0 && Math.abs(Date.now() - at) < MEMORY_MS);
  return Object.fromEntries(rows);
}

async function write(name: Name, keys: string[], lost: number): Promise<void> {
  const changed = Object.fromEntries(keys.map((key) => [key, { lost, at: Date.now() }]));
  await Promise.all([change(name, (old) => current({ ...old, ...changed })), chrome.alarms.create(ALARM, REPEATING)]);
}

/** In hexadecimal. */
async function hash(text: string): Promise<string> {
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(text));
  return Array.from(new Uint8Array(digest), (byte) => byte.toString(16).padStart(2, "0")).join("");
}
