// What outlasts a flow on the device: the WebViews' cookies, and the package's own records.

import CookieManager, { type Cookie } from "@preeternal/react-native-cookie-manager";
import type { Counts, Parcel } from "blindnotary/host";
import { NativeModules, Platform } from "react-native";

import { asSetCookie } from "./cookies";
import { readText, writeText } from "./texts";

/** iOS has a second store, for the app's own requests. */
const WEB_VIEWS = { iosCookieStore: "webKit" } as const;

interface Records {
  counts: Omit<Counts, "hashes">;
  parcels: Parcel[];
  /** The origins whose storage has yet to be wiped. */
  visited: string[];
  /** The marketplace's cookies, while a wipe has taken them out of the WebViews. */
  spared: readonly Cookie[];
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

async function read<Name extends keyof Records>(name: Name): Promise<Records[Name] | undefined> {
  const text = await readText(`blindnotary.${name}`);
  return text === null ? undefined : (JSON.parse(text) as Records[Name]);
}

function write<Name extends keyof Records>(name: Name, value: Records[Name]): Promise<void> {
  return writeText(`blindnotary.${name}`, JSON.stringify(value));
}

export function load<Name extends keyof Records>(name: Name): Promise<Records[Name] | undefined> {
  return inTurn(() => read(name));
}

export function store<Name extends keyof Records>(name: Name, value: Records[Name]): Promise<void> {
  return inTurn(() => write(name, value));
}

/** Proofs that can't be read mustn't stop every later check. */
async function readParcels(): Promise<Parcel[]> {
  return (await read("parcels").catch(() => undefined)) ?? [];
}

export function loadParcels(): Promise<Parcel[]> {
  return inTurn(readParcels);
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

/** On Android the library's `set` always names a domain, which widens a host's own cookie or has it refused. */
function setCookie(origin: string, cookie: Cookie): Promise<boolean> {
  if (Platform.OS === "ios") return CookieManager.set(origin, cookie, WEB_VIEWS);
  return CookieManager.setFromResponse(origin, asSetCookie(cookie));
}

/** Runs `wipe`, which deletes all cookies, and puts those of `origin` back. After a crash the next wipe does that. */
function sparing(origin: string, wipe: () => Promise<unknown>): Promise<void> {
  return inTurn(async () => {
    const unfinished = await read("spared");
    const kept = unfinished?.length ? unfinished : await CookieManager.getAsArray(origin, WEB_VIEWS);
    // A full disk mustn't leave the login in place.
    await write("spared", kept).catch(() => {});
    const putBack = async () => {
      // One that the store refuses mustn't cost the others, or stop every check.
      for (const cookie of kept) await setCookie(origin, cookie).catch(() => false);
      await CookieManager.flush();
    };
    await wipe()
      .finally(putBack)
      .finally(() => write("spared", []));
  });
}

/** Android can't list cookies, so all go but those of `origin`. */
export function wipeCookiesExcept(origin: string): Promise<void> {
  return sparing(origin, () => CookieManager.clearAll(WEB_VIEWS));
}

/**
 * Android doesn't tell an app of frames, so all that any site has stored goes, but the cookies of `origin`. It rejects
 * if the phone can't do that. On iOS a WebView's `clearCache` does the job.
 */
export async function wipeAndroidsStorage(origin: string): Promise<void> {
  if (Platform.OS === "ios") return;
  const storage = NativeModules.BlindnotaryWebStorage as { deleteBrowsingData(): Promise<void> } | undefined;
  if (!storage) throw new Error("the app was built without the Android module of blindnotary-react-native");
  await sparing(origin, () => storage.deleteBrowsingData());
}

/** Deletes a login that a killed app left behind, and expired proofs. Call it once a WebView is mounted. */
export async function wipeLeftovers(origin: string): Promise<void> {
  const hasLogin = !!(await load("visited"))?.length;
  if (hasLogin || (await load("spared"))?.length) await wipeCookiesExcept(origin);
  if (hasLogin) await wipeAndroidsStorage(origin);
  await inTurn(async () => {
    const parcels = await readParcels();
    const kept = parcels.filter((parcel) => parcel.expiresMs > Date.now());
    if (kept.length < parcels.length) await write("parcels", kept);
  });
}
