// An empty page at one of the bank's origins, where none of the bank's scripts runs.

import { fetchWithCookies } from "../../extension/cookies";
import type { Errand } from "../src/messages";
import { hear, post } from "./bridge";

async function wipe(): Promise<boolean> {
  localStorage.clear();
  // An app's WebView on iOS has no service workers.
  for (const worker of (await navigator.serviceWorker?.getRegistrations()) ?? []) await worker.unregister();
  for (const name of (await window.caches?.keys()) ?? []) await caches.delete(name);
  for (const { name } of await indexedDB.databases()) {
    await new Promise((onsuccess, onerror) => Object.assign(indexedDB.deleteDatabase(name!), { onsuccess, onerror }));
  }
  const files = await navigator.storage?.getDirectory?.().catch(() => undefined);
  const names: string[] = [];
  for await (const name of files?.keys() ?? []) names.push(name);
  for (const name of names) await files!.removeEntry(name, { recursive: true });
  const { storageBuckets } = navigator as { storageBuckets?: Pick<CacheStorage, "keys" | "delete"> };
  for (const name of (await storageBuckets?.keys()) ?? []) await storageBuckets!.delete(name);
  return true;
}

hear<Errand & { id: number }>((errand) => {
  const done = errand.type === "wipe" ? wipe() : fetchWithCookies(errand.request, errand.timeoutMs);
  void done.catch(() => undefined).then((result) => post({ id: errand.id, result }));
});
post({});
