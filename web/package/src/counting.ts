// A session in which a notary could test a guess may run only once the caller has stored its count.

/** Stores a count. It may return a promise. */
type Store = (count: number) => unknown;

/** Orders one borrower's stores, so that none overtakes one that is under way. The module waits for them. */
export class Counting {
  /** Resolves once all work so far is done. There is none while nothing waits. */
  pending: Promise<void> | undefined;

  /** Passes each count on to `store`, and calls `halt` if that fails on a count that has risen. */
  storing(store: Store | undefined, halt: (error: unknown) => void): (count: number) => void {
    let stored = 0;
    return (count) => {
      const succeed = () => void (stored = count);
      const fail = (error: unknown) => void (count > stored && halt(error));
      this.#inTurn(() => {
        try {
          const result = store?.(count) as Partial<PromiseLike<unknown>> | undefined;
          return result?.then ? Promise.resolve(result).then(succeed, fail) : succeed();
        } catch (error) {
          return fail(error);
        }
      });
    };
  }

  /** Passes a capture on to `store`. If that fails, the call's result or error still has it. */
  keep(store: ((capture?: Uint8Array) => unknown) | undefined, capture?: Uint8Array): void {
    const storing = async () => void (await store?.(capture));
    if (store)
      this.#inTurn(() =>
        Promise.resolve()
          .then(storing)
          .catch(() => {}),
      );
  }

  /** Does `work` at once, or else after all that is pending. It must not fail. */
  #inTurn(work: () => Promise<void> | void): void {
    const done = this.pending ? this.pending.then(work) : work();
    if (!done) return;
    const last: Promise<void> = done.then(() => {
      if (this.pending === last) this.pending = undefined;
    });
    this.pending = last;
  }
}
