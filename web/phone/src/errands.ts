// The app's end of page/errand.ts. React Native's own `fetch` follows every redirect, and `clearCache` on iOS leaves
// an origin's caches and files, so an empty page at that origin does both.

import { type Errand, telling } from "./messages";

/** How long a page has for one errand. */
const PATIENCE_MS = 60_000;

/** The part of a WebView that the app calls. */
export interface Handle {
  injectJavaScript(script: string): void;
  clearCache(includeDiskFiles: boolean): void;
}

export class ErrandPage {
  readonly key = Math.random();
  view: Handle | null = null;
  #becomeReady!: () => void;
  readonly #ready = new Promise<void>((resolve) => (this.#becomeReady = resolve));
  readonly #waiting: ((result?: unknown) => void)[] = [];

  constructor(readonly origin: string) {}

  /** Resolves with undefined if the errand fails. */
  run<Result>(errand: Errand): Promise<Result | undefined> {
    return new Promise((resolve) => {
      const timer = setTimeout(() => resolve(undefined), PATIENCE_MS);
      const id = this.#waiting.length;
      this.#waiting.push((result) => {
        clearTimeout(timer);
        resolve(result as Result);
      });
      void this.#ready.then(() => this.view?.injectJavaScript(telling({ ...errand, id })));
    });
  }

  giveUp(): void {
    for (const settle of this.#waiting) settle();
  }

  hear(text: string): void {
    const { id, result } = JSON.parse(text) as { id?: number; result?: unknown };
    if (id === undefined) this.#becomeReady();
    else this.#waiting[id]?.(result);
  }
}
