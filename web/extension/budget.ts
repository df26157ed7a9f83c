// How many sessions a login has lost, across tabs, asks and restarts. A notary can test a guess in each.
// The library counts them and enforces the limit. This only keeps its count.

import { change, type Ledger, load } from "./storage.js";

/** A login is remembered this long after its last loss. */
const MEMORY_MS = 24 * 3600_000;
/** By the key of each credential, so that no change to the others hides it. */
const OF_LOGINS = "lost-sessions";
/** By the hash of each place of a credential. */
const UNCLAIMED = "unclaimed-sessions";
/** The alarm for `forget`. It repeats, in case the browser stops the background before that is done. */
const ALARM = "forget";
const REPEATING = { periodInMinutes: 10 };

/** A value with fewer characters can't hold 128 random bits, even in Base64. */
const TOKEN_LENGTH = 22;
/** How many keys the guessable values of one site share. A new value gets an old one's count once in so many times. */
const SHARED_KEYS = 16;

type Name = typeof OF_LOGINS | typeof UNCLAIMED;

export interface StoredCount {
  lost: number;
  /** Stores a new count, which the library gives. */
  store: (lost: number) => Promise<void>;
}

/** Only one tab at a time may call this: the one that holds the access. */
export async function storedCount(credentials: string[], sites: string[]): Promise<StoredCount> {
  const keys = await Promise.all(sites.flatMap((site) => credentials.map((value) => keyOf(value, site))));
  // Release 0.3.0 kept every count under the value's hash.
  const oldKeys = await Promise.all(credentials.map(hash));
  const before = current(await load(OF_LOGINS));
  const lost = Math.max(0, ...[...keys, ...oldKeys].map((key) => before[key]?.lost ?? 0));
  return { lost, store: (now) => write(OF_LOGINS, keys, (key) => (now > lost ? row(now) : (before[key] ?? row(0)))) };
}

/**
 * The sessions that failed in a handshake before their login came, which the next login in these `places` pays for.
 * Otherwise a page could make a notary's wrong guess free, by ending this tab with another ask, or by having some
 * other cookie pay. Release 0.3.0 kept such counts under `sites`.
 */
export async function unclaimedCount(places: string[], sites: string[]): Promise<StoredCount> {
  const keys = await Promise.all([...places, ...sites].map(hash));
  const before = current(await load(UNCLAIMED));
  const lost = Math.max(0, ...keys.map((key) => before[key]?.lost ?? 0));
  return { lost, store: (now) => write(UNCLAIMED, keys, (key) => row(keys.indexOf(key) < places.length ? now : 0)) };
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

/** Stops the alarm if no count is left. No tab may hold the access meanwhile, since it could be writing one. */
export async function rest(): Promise<void> {
  const ledgers = await Promise.all([load(OF_LOGINS), load(UNCLAIMED)]);
  if (ledgers.every((ledger) => Object.keys(ledger ?? {}).length === 0)) await chrome.alarms.clear(ALARM);
}

function row(lost: number): Ledger[string] {
  return { lost, at: Date.now() };
}

/** The rows that still count. One that a wrong clock dated far ahead doesn't, or it would stay until then. */
function current(ledger: Ledger = {}): Ledger {
  const rows = Object.entries(ledger).filter(([, { lost, at }]) => lost > 0 && Math.abs(Date.now() - at) < MEMORY_MS);
  return Object.fromEntries(rows);
}

async function write(name: Name, keys: string[], rowOf: (key: string) => Ledger[string]): Promise<void> {
  const changed = Object.fromEntries(keys.map((key) => [key, rowOf(key)]));
  await Promise.all([change(name, (old) => current({ ...old, ...changed })), chrome.alarms.create(ALARM, REPEATING)]);
}

/** A hash on disk would confirm a guess at a password, so of a guessable value the key tells only four bits. */
async function keyOf(value: string, site: string): Promise<string> {
  const whole = await hash(value);
  return value.length < TOKEN_LENGTH || isBasic(value) ? hash(`${site} ${Number(whole) % SHARED_KEYS}`) : whole;
}

/** Whether this is a name and a password in Base64, as in `Authorization: Basic`. */
function isBasic(value: string): boolean {
  try {
    const bytes = atob(decodeURIComponent(value).replace(/^basic +|"/gi, ""));
    return bytes.includes(":") && [...bytes].every((byte) => byte >= " ");
  } catch {
    return false;
  }
}

/** Cut short. A collision only errs on the safe side. */
async function hash(credential: string): Promise<string> {
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(credential));
  return String(new DataView(digest).getUint32(0));
}
