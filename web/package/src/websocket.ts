// WebSocket, to a notary or through a relay to the server. The module chooses which notary and which relay,
// and when to give one up.

import { Dials } from "./dials.js";
import { environment } from "./environment.js";
import { Line, type Opening } from "./opening.js";
import { type Heard, Socket, type Transport } from "./socket.js";
import { type Server, Spares } from "./spares.js";

type Close = Pick<CloseEvent, "code" | "reason">;

const TICK_MS = 125;

const NORMAL: Close = { code: 1000, reason: "" };
const HUNG: Close = { code: 1006, reason: "it stopped answering" };

/** The close codes of crates/relay, by the names that crates/wasm/src/platform.rs knows. */
const FAULTS: Record<number, string> = {
  4000: "RelayRefused",
  4001: "TicketInvalid",
  4002: "RelayRefused",
  4003: "RelayBusy",
  4004: "ServerUnreachable",
  4005: "RelayRefused",
  4007: "RelayBusy",
  4008: "TicketExpired",
  4009: "RelayVersion",
};

const line = new Line();

/** What the two kinds of connection share. */
abstract class Wired extends Socket implements Opening {
  readonly url: URL;
  readonly #socket: WebSocket;
  readonly #ready = settlement();
  readonly #ticks = setInterval(() => this.tick(), TICK_MS);
  #isClosed = false;

  constructor(url: string, dial = environment.webSocket) {
    super();
    try {
      // A browser won't even try some addresses, such as ws:// from an https:// page.
      this.#socket = dial(url);
    } catch (error) {
      clearInterval(this.#ticks);
      throw error;
    }
    const socket = this.#socket;
    this.url = new URL(socket.url);
    line.join(this);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      line.leave(this);
      this.opened();
    };
    socket.onmessage = ({ data }: MessageEvent<string | ArrayBuffer>) =>
      this.heard(typeof data === "string" ? data : new Uint8Array(data));
    socket.onclose = (close) => this.fail(close);
    // A close event follows. In Node, an error that nobody hears would end the program.
    socket.onerror = () => {};
  }

  protected abstract opened(): void;
  protected abstract heard(message: string | Uint8Array): void;
  protected abstract explain(close: Close): Error;

  /** Time is counted in ticks, so that long arithmetic on this thread isn't taken for a peer's silence. */
  protected tick(): void {
    if (globalThis.navigator?.userAgent.includes("Firefox/")) line.wait(this, TICK_MS);
  }

  giveWay(): void {
    this.fail(HUNG);
  }

  protected ready(): void {
    this.#ready.resolve();
  }

  protected fail(close: Close): void {
    this.close();
    this.#socket.close();
    this.#ready.reject(this.explain(close));
    this.ended(close.code === NORMAL.code ? undefined : this.explain(close));
  }

  protected send(message: string | Uint8Array<ArrayBuffer>): void {
    if (this.isOpen && this.#socket.readyState === this.#socket.OPEN) this.#socket.send(message.slice());
  }

  protected get hasSentAll(): boolean {
    return this.#socket.bufferedAmount === 0;
  }

  get isOpen(): boolean {
    return !this.#isClosed;
  }

  connect(): Promise<void> {
    return this.#ready.promise;
  }

  write(bytes: Uint8Array<ArrayBuffer>): void {
    this.send(bytes);
  }

  close(): void {
    // Its WebSocket may be another's by now.
    if (this.#isClosed) return;
    this.#isClosed = true;
    clearInterval(this.#ticks);
    line.leave(this);
    this.#socket.onopen = this.#socket.onmessage = this.#socket.onclose = null;
    this.hangUp(this.#socket);
  }

  protected hangUp(socket: WebSocket): void {
    socket.close();
  }
}

/** The open connections to notaries, and the last that any of them brought. */
interface Notaries {
  readonly open: Set<Socket>;
  last: Heard;
  readonly dials: Dials;
}

class ToNotary extends Wired {
  #wasOpen = false;

  constructor(
    address: string,
    readonly notaries: Notaries,
  ) {
    super(/^wss?:\/\//.test(address) ? address : `ws://${address}/`, (url) => notaries.dials.open(url));
  }

  protected override hangUp(socket: WebSocket): void {
    this.notaries.dials.drop(socket);
  }

  protected opened(): void {
    this.#wasOpen = true;
    this.notaries.open.add(this);
    this.ready();
  }

  protected heard(message: string | Uint8Array): void {
    if (typeof message === "string") return;
    this.notaries.last = { bytes: message.length, atMs: performance.now() };
    this.received(message);
  }

  protected explain(): Error {
    return new Error(this.#wasOpen ? "the connection broke" : "no connection could be made");
  }

  override close(): void {
    this.notaries.open.delete(this);
    super.close();
  }
}

/** A stream to a server through one relay. */
class Relayed extends Wired {
  #hasWritten = false;
  /** Whether the first bytes have left. */
  #hasSent = false;
  #messages = 0;

  constructor(
    readonly relay: string,
    readonly server: Server,
    readonly ticket: string,
    readonly tag: string,
  ) {
    super(relay);
  }

  protected opened(): void {
    this.send(JSON.stringify({ version: 1, ticket: this.ticket, tag: this.tag, ...this.server, heartbeat: true }));
  }

  protected heard(message: string | Uint8Array): void {
    this.#messages++;
    if (typeof message !== "string") return this.received(message);
    this.ready();
  }

  protected explain({ code, reason }: Close): Error {
    const why = reason || (this.#messages > 0 ? "its connection broke" : "it can't be reached");
    const error = new Error(`the relay at ${this.relay} failed to carry the request to ${this.server.host}: ${why}`);
    return Object.assign(error, { name: FAULTS[code] ?? "RelayDown" });
  }

  override located(): Promise<void> {
    return this.connect();
  }

  override write(bytes: Uint8Array<ArrayBuffer>): void {
    this.#hasWritten = true;
    super.write(bytes);
  }

  override hasSent(): boolean {
    return (this.#hasSent ||= this.#hasWritten && this.hasSentAll);
  }

  override relayMessages(): number {
    return this.#messages;
  }

  override leaveRelay(): void {
    this.fail(HUNG);
  }
}

/** A promise that nobody need wait for. */
function settlement() {
  let resolve!: () => void;
  let reject!: (error: Error) => void;
  const promise = new Promise<void>((...settlers) => ([resolve, reject] = settlers));
  promise.catch(() => {});
  return { promise, resolve, reject };
}

/** Reaches notaries over WebSocket, and servers through `relays`. */
export function webSockets(relays: string[], ticket: string, newTag: () => string): Transport {
  const notaries: Notaries = { open: new Set(), last: { bytes: 0, atMs: 0 }, dials: new Dials() };
  const spares = new Spares((relay, server) => new Relayed(relay, server, ticket, newTag()));
  return {
    relays,
    notary: (address) => new ToNotary(address, notaries),
    lastFromNotaries: () => (notaries.open.size > 0 ? notaries.last : undefined),
    server: (host, port, relay) => spares.take(relay!, { host, port }),
    spares,
  };
}
