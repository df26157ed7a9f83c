// Connections to a relay that are opened just before their sessions need them, which takes three round trips.

import type { Template } from "./generated/Template.js";

/** What is needed of a connection that has reached no server yet. */
interface Spare {
  readonly isOpen: boolean;
  connect(): Promise<void>;
  close(): void;
}

export interface Server {
  host: string;
  port: number;
}

/** The server of each session. */
export function serversOf({ requests, sessions }: Template): Server[] {
  const servers = requests.map(({ host, url }) => ({ host, port: Number(new URL(url).port || 443) }));
  return Array.from({ length: sessions }, (_, at) => servers[at % servers.length]!);
}

/** A younger spare isn't replaced. */
const FRESH_MS = 10_000;
/** An older one is closed: it takes a place at the relay, and may have died unnoticed. */
const LIFE_MS = 20_000;

export class Spares<S extends Spare> {
  #kept: (Server & { relay: string; spare: S; at: number })[] = [];
  /** The relay that last answered, which the module will most likely choose again. */
  #relay: string | undefined;
  /** What was asked for before any relay had answered, as when the login page loads quickly. */
  #wanted: Server[] | undefined;
  #expiry: ReturnType<typeof setTimeout> | undefined;

  constructor(readonly open: (relay: string, server: Server) => S) {}

  /** Has a spare for each of `servers` from now on, for at least ten seconds. */
  renew(servers: Server[]): void {
    const relay = this.#relay;
    if (relay === undefined) this.#wanted = servers;
    if (relay === undefined || this.#kept.some(({ at }) => Date.now() - at < FRESH_MS)) return;
    this.close();
    this.#kept = servers.map((server) => ({ ...server, relay, spare: this.open(relay, server), at: Date.now() }));
    this.#expiry = setTimeout(() => this.close(), LIFE_MS);
  }

  /** A spare, or else a new connection. The clock is asked too, since a sleeping device's timers are late. */
  take(relay: string, server: Server): S {
    const index = this.#kept.findIndex(
      ({ host, port, spare, at, ...kept }) =>
        kept.relay === relay &&
        host === server.host &&
        port === server.port &&
        spare.isOpen &&
        Date.now() - at < LIFE_MS,
    );
    const taken = index < 0 ? this.open(relay, server) : this.#kept.splice(index, 1)[0]!.spare;
    const answered = () => {
      this.#relay = relay;
      if (this.#wanted) this.renew(this.#wanted);
    };
    taken
      .connect()
      .then(answered)
      .catch(() => {});
    return taken;
  }

  close(): void {
    this.#wanted = undefined;
    clearTimeout(this.#expiry);
    for (const { spare } of this.#kept.splice(0)) spare.close();
  }
}
