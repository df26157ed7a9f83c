// What outlasts a flow on the device: the WebViews' cookies, and the package's own records.

import CookieManager from "@preeternal/react-native-cookie-manager";
import AsyncStorage from "@react-native-async-storage/async-storage";
import type { Counts, Parcel } from "blindnotary/host";

/** iOS has a second store, for the app's own requests. */
const WEB_VIEWS = { iosCookieStore: "webKit" } as const;

interface Records {
  counts: Omit<Counts, "hashes">;
  parcels: Parcel[];
  /** The origins whose storage has yet to be wiped. */
  visited: string[];
}

/** Each would confirm a guess at a password, so they never reach the disk. */
let hashes: Counts["hashes"] = {};
let last: Promise<unknown> = Promise.resolve();

/** Keeps all flows' reads and writes in order. */
function inTurn<T>(step: () => Promise<T>): Promise<T> {
  const done = last.then(step, step);
  last = done;
  return done;
}

export async function load<Name extends keyof Records>(name: Name): Promise<Records[Name] | undefined> {
  const text = await inTurn(() => AsyncStorage.getItem(`blindnotary.${name}`));
  return text === null ? undefined : (JSON.parse(text) as Records[Name]);
}

export function store<Name extends keyof Records>(name: Name, value: Records[Name]): Promise<void> {
  return inTurn(() => AsyncStorage.setItem(`blindnotary.${name}`, JSON.stringify(value)));
}

export async function loadCounts(): Promise<Counts> {
  return { logins: {}, unclaimed: {}, ...(await load("counts")), hashes };
}

export function storeCounts({ hashes: newest, ...rows }: Counts): Promise<void> {
  hashes = newest;
  return store("counts", rows);
}

export function cookieHeader(url: string): Promise<string> {
  return CookieManager.getCookieHeader(url, WEB_VIEWS);
}

/** Android can't list cookies, so all go, and those of `origin` are put back. A crash in between logs that one out. */
export function wipeCookiesExcept(origin: string): Promise<void> {
  return inTurn(async () => {
    const kept = await CookieManager.getAsArray(origin, WEB_VIEWS);
    await CookieManager.clearAll(WEB_VIEWS);
    for (const cookie of kept) await CookieManager.set(origin, cookie, WEB_VIEWS);
    await CookieManager.flush();
  });
}

/** Deletes expired proofs, and the cookies of a login that a killed app left behind. Call it when the app starts. */
export async function wipeLeftovers(origin: string): Promise<void> {
  await inTurn(async () => {
    const parcels = JSON.parse((await AsyncStorage.getItem("blindnotary.parcels")) ?? "[]") as Parcel[];
    const kept = parcels.filter((parcel) => parcel.expiresMs > Date.now());
    if (kept.length < parcels.length) await AsyncStorage.setItem("blindnotary.parcels", JSON.stringify(kept));
  });
  if ((await load("visited"))?.length) await wipeCookiesExcept(origin);
}
