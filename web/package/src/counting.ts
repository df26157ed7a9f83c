// A session in which a notary could test a guess may run only once the caller has stored its count.

type Listener = (count: number) => void;

/** Passes each count on to `store`, and calls `halt` if that throws on a count that has risen. */
export function storing(store: Listener | undefined, halt: (error: unknown) => void): Listener {
  let stored = 0;
  return (count) => {
    try {
      store?.(count);
      stored = count;
    } catch (error) {
      if (count > stored) halt(error);
    }
  };
}
