// The files that may revoke something are kept in the browser's storage, so that a reload doesn't forget them.

import { createStore, del, get, keys, set } from "idb-keyval";

import { copiesOf } from "./copies.js";

interface Kept {
  shelf: string;
  name: string;
  bytes: ArrayBuffer;
}

const store = createStore("blindnotary-lender", "files");

/** Has a message whenever another tab has stored a file, or has signed or withdrawn an amendment. */
export const otherTabs = new BroadcastChannel("blindnotary-lender");

/** Files under one name, which other tabs of the page may add to. */
export class Shelf {
  readonly #keys = new Map<File, string>();
  /** Every key that this tab has written or looked at, on any shelf. */
  readonly #seen = new Set<string>();

  constructor(
    readonly name: string,
    readonly isFormerName: (shelf: string) => boolean = () => false,
  ) {}

  /** The files that are new to this tab. */
  async recall(): Promise<File[]> {
    const found: File[] = [];
    for (const key of (await keys<string>(store)).filter((it) => !this.#seen.has(it))) {
      const kept = await get<Kept>(key, store);
      this.#seen.add(key);
      if (!kept || (kept.shelf !== this.name && !this.isFormerName(kept.shelf))) continue;
      const file = new File([kept.bytes], kept.name);
      this.#keys.set(file, key);
      found.push(file);
    }
    return found;
  }

  /** Stores this file, unless it is stored already. */
  async add(file: File): Promise<void> {
    if (this.#keys.has(file)) return;
    const [copy] = await copiesOf([file]);
    // The name of a file that couldn't be read is enough to hold back a verdict. So is that of a key that went astray.
    const isKey = copy !== file && (await copy!.slice(0, 100).text()).includes("PRIVATE KEY");
    const bytes = copy === file || isKey ? new ArrayBuffer(0) : await copy!.arrayBuffer();
    const key = `${Date.now()} ${crypto.randomUUID()}`;
    this.#seen.add(key);
    await set(key, { shelf: this.name, name: file.name, bytes } satisfies Kept, store);
    otherTabs.postMessage("stored");
    this.#keys.set(file, key);
  }

  /** Stores these files, and drops the others that this tab has stored or recalled. Await one call before the next. */
  async hold(files: File[]): Promise<void> {
    for (const file of files) await this.add(file);
    for (const [file, key] of this.#keys) {
      if (files.includes(file)) continue;
      await del(key, store);
      this.#keys.delete(file);
    }
  }
}
