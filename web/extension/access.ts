// Access to the bank's sites, which lasts as long as the borrower's tab.

import { change, load } from "./storage.js";

/** Held by the tab that uses the access. */
const LOCK = "access";
/** Wakes the background while any access is borrowed, since a tab that crashes says nothing. */
const ALARM = "access";

/**
 * A whole site, since a request can be seen only with access to the page that made it too. Plain HTTP is
 * included, since the browser hands over a cookie that isn't marked Secure only then.
 */
export function patternOf(site: string, scheme = "*"): string {
  return /^[\d.]+$|:/.test(site) ? `${scheme}://${site}/*` : `${scheme}://*.${site}/*`;
}

/** The patterns of the sites that it may read from installation. */
function builtInAccess(): string[] {
  return (chrome.runtime.getManifest().host_permissions ?? []) as string[];
}

export function builtInSites(): string[] {
  return builtInAccess().map((pattern) => pattern.split("/")[2]!.replace("*.", ""));
}

export function hasAccess(sites: string[]): Promise<boolean> {
  return chrome.permissions.contains({ origins: sites.map((site) => patternOf(site)) });
}

/** Call it straight from a click. */
export async function askForAccess(sites: string[]): Promise<boolean> {
  const origins = sites.map((site) => patternOf(site));
  const asking = chrome.permissions.request({ origins });
  const borrowed = origins.filter((origin) => !builtInAccess().includes(origin));
  await change("borrowed", (old = []) => [...new Set([...old, ...borrowed])]);
  await chrome.alarms.create(ALARM, { periodInMinutes: 1 });
  return asking.catch(() => false);
}

/** Keeps the access until this tab closes or leaves. It resolves once no older tab is left. */
export function holdAccess(): Promise<void> {
  return new Promise((held) => void navigator.locks.request(LOCK, () => new Promise(() => held())));
}

/** Waits until no tab uses the access, and keeps new ones waiting until `work` is done. */
export async function betweenTabs(work: () => Promise<void>): Promise<void> {
  await navigator.locks.request(LOCK, work);
}

/** No tab may hold the access meanwhile. */
export async function giveUpAccess(): Promise<void> {
  const origins = (await load("borrowed")) ?? [];
  if (origins.length > 0) await chrome.permissions.remove({ origins }).catch(() => false);
  await change("borrowed", () => []);
  await chrome.alarms.clear(ALARM);
}
