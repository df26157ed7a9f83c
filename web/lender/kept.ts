// The files that may revoke something are kept in the browser's storage, so that a reload doesn't forget them.

import { createStore, del, entries, set } from "idb-keyval";

import { copiesOf } from "./copies.js";

interface Kept {
  shelf: string;
  name: string;
  bytes: ArrayBuffer;
}

const store = createStore("blindnotary-lender", "files");

/** Files under one name, which other tabs of the page may add to. */
export class Shelf {
  readonly #keys = new Map<File, string>();
  #writing: Promise<unknown> = Promise.resolve();

  constructor(readonly name: string) {}

  async recall(): Promise<File[]> {
    for (const [key, { shelf, name, bytes }] of await entries<string, Kept>(store)) {
      if (shelf === this.name) this.#keys.set(new File([bytes], name), key);
    }
    return [...this.#keys.keys()];
  }

  /** Stores these files, and drops the others that this tab has stored or recalled. */
  hold(files: File[]): Promise<void> {
    const written = this.#writing.then(() => this.#write(files));
    this.#writing = written.catch(() => {});
    return written;
  }

  async #write(files: File[]): Promise<void> {
    for (const file of files.filter((it) => !this.#keys.has(it))) {
      const [copy] = await copiesOf([file]);
      // The name of a file that couldn't be read is enough to hold back a verdict.
      const bytes = copy === file ? new ArrayBuffer(0) : await copy!.arrayBuffer();
      const key = `${Date.now()} ${crypto.randomUUID()}`;
      await set(key, { shelf: this.name, name: file.name, bytes } satisfies Kept, store);
      this.#keys.set(file, key);
    }
    for (const [file, key] of this.#keys) {
      if (files.includes(file)) continue;
      await del(key, store);
      this.#keys.delete(file);
    }
  }
}
