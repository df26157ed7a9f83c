// Where the flow's counts of lost sessions are kept, and their deletion when no flow is running.

import { COUNT_LIFETIME_MS, type Counts } from "blindnotary/host";

import { BANK_TABS, change, type Ledger, load, replace } from "./storage.js";

const LEDGERS = ["lost-sessions", "unclaimed-sessions"] as const;
/** The alarm for `forget`. It repeats, in case the browser stops the background before that is done. */
const ALARM = "forget";
const REPEATING = { periodInMinutes: 10 };

export async function loadCounts(): Promise<Counts> {
  const [logins = {}, unclaimed = {}] = await Promise.all(LEDGERS.map(load));
  return { logins, unclaimed, hashes: await chrome.storage.session.get<Counts["hashes"]>(Object.keys(logins)) };
}

/** Only one tab at a time may call this: the one that holds the access. The hashes stay in the browser's memory. */
export async function storeCounts({ logins, unclaimed, hashes }: Counts): Promise<void> {
  await Promise.all([
    chrome.storage.session.set(hashes),
    replace({ "lost-sessions": logins, "unclaimed-sessions": unclaimed }),
    chrome.alarms.create(ALARM, REPEATING),
  ]);
}

/** Deletes the counts that have run out, and sets the alarm for the next. */
export async function forget(): Promise<void> {
  const times: number[] = [];
  for (const name of LEDGERS) {
    await change(name, current);
    times.push(...Object.values((await load(name)) ?? {}).map(({ at }) => at));
  }
  if (times.length > 0)
    await chrome.alarms.create(ALARM, { ...REPEATING, when: Math.min(...times) + COUNT_LIFETIME_MS });
}

/** Drops the hashes that have no row, and stops the alarm if no count is left. No tab may hold the access meanwhile. */
export async function rest(): Promise<void> {
  const ledgers = await Promise.all(LEDGERS.map(load));
  const hashed = Object.keys(await chrome.storage.session.get(null));
  await chrome.storage.session.remove(hashed.filter((key) => key !== BANK_TABS && !ledgers[0]?.[key]));
  if (ledgers.every((ledger) => Object.keys(ledger ?? {}).length === 0)) await chrome.alarms.clear(ALARM);
}

function current(ledger: Ledger = {}): Ledger {
  return Object.fromEntries(
    Object.entries(ledger).filter(([, { lost, at }]) => lost > 0 && Math.abs(Date.now() - at) < COUNT_LIFETIME_MS),
  );
}
