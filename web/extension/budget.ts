// How many sessions a login has lost, across tabs, asks and restarts. A notary can test a guess in each.
// The library counts them and enforces the limit. This only keeps its count.

/** A login is remembered this long after its last loss. */
const MEMORY_MS = 24 * 3600_000;
const KEY = "lost-sessions";

/** By the hash of each credential, so that no change to the others hides it. */
type Ledger = Record<string, { lost: number; at: number }>;

export interface StoredCount {
  lost: number;
  /** Stores a new count, which the library gives. It begins the write at once, since the tab may be closed next. */
  store: (lost: number) => void;
}

/** Only one tab at a time may call this: the one that holds the access. */
export async function storedCount(credentials: string[]): Promise<StoredCount> {
  const keys = await Promise.all(credentials.map(hash));
  const before = await load();
  const lost = Math.max(0, ...keys.map((key) => before[key]?.lost ?? 0));
  function store(now: number): void {
    const raised = now > lost ? keys.map((key) => [key, { lost: now, at: Date.now() }] as const) : [];
    void chrome.storage.local.set({ [KEY]: { ...before, ...Object.fromEntries(raised) } });
  }
  return { lost, store };
}

async function load(): Promise<Ledger> {
  const ledger = (await chrome.storage.local.get<Record<string, Ledger | undefined>>(KEY))[KEY] ?? {};
  return Object.fromEntries(Object.entries(ledger).filter(([, { at }]) => Date.now() - at < MEMORY_MS));
}

/** Cut short, so that what is on disk can't confirm a guess at a weak credential. A collision only errs on the safe side. */
async function hash(credential: string): Promise<string> {
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(credential));
  return String(new DataView(digest).getUint32(0));
}
