// What every call that reaches a fleet shares: sockets, progress, cancelling, and prepared sessions.

import { Counting } from "./counting.js";
import { environment } from "./environment.js";
import { helper } from "./helper.js";
import { bytes, call, encode, plain, rust, text, usage } from "./module.js";
import type { Transport } from "./socket.js";
import { Turn } from "./turns.js";
import type { FailureFacts, FleetOptions, PageRequest, Prepared } from "./types.js";
import { webSockets } from "./websocket.js";

/** What one call has for reaching its fleet. */
interface Way {
  link: rust.Link;
  transport: Transport;
  /** Resolves once the call may send its requests, and rejects if it is aborted first. */
  beforeFetching: () => Promise<void>;
  /** Ends the call with this error, since a count couldn't be stored. No further key exchange begins. */
  halt: (error: unknown) => void;
  counting: Counting;
  attempt: string;
  turn: Turn;
}

/** Runs `work` on the way to the fleet, in a `begun` attempt or a new one. It gets the options that aren't the fleet's. */
export function withFleet<Options extends FleetOptions, T>(
  options: Options,
  work: (way: Way, others: Omit<Options, keyof FleetOptions>) => Promise<T>,
  counting = new Counting(),
  begun?: string,
): Promise<T> {
  return call(async () => {
    const {
      config,
      relay,
      notaries,
      retrySeconds,
      cacert,
      resolve = {},
      onProgress,
      onCapture,
      signal,
      ...others
    } = plain(options);
    signal?.throwIfAborted();
    const configs = [config].flat().map((one) => text(one, "the option `config`"));
    const attempt = begun ?? rust.new_attempt();
    const sockets = transportFor(configs[0] ?? "", relay, resolve, attempt);
    // Deferred, so that a listener may call back into the module. One that throws doesn't cost the session.
    const listener = (step: never, message: string) =>
      Promise.resolve({ step, message })
        .then(onProgress)
        .catch(() => {});
    let halted: { error: unknown } | undefined;
    let cancel!: Way["halt"];
    const cancelled = new Promise<never>((_, reject) => (cancel = reject));
    function halt(error: unknown): void {
      halted ??= { error };
      cancel(error);
    }
    const abort = () => cancel(signal?.reason);
    const ending = cancelled.catch((error: unknown) => error);
    const stores = {
      counts: environment.counts,
      keep: (capture?: Uint8Array) => counting.keep(onCapture, capture?.slice()),
      pending: () =>
        halted || counting.pending
          ? Promise.resolve(counting.pending).then(() => halted && Promise.reject(new Error("halted")))
          : undefined,
    };
    signal?.addEventListener("abort", abort);
    const turn = new Turn();
    try {
      const transport = {
        ...sockets,
        helper,
        notary: (address: string) => sockets.notary(address),
        server: (host: string, port: number, relay?: string) => turn.watch(sockets.server(host, port, relay)),
        beforeArithmetic: () => turn.beforeArithmetic(),
        closeSpares: () => sockets.spares?.close(),
      };
      const settings = encode({ configs, attempt, notaries, retrySeconds, cacert });
      const link = new rust.Link(settings, transport, listener, stores, ending);
      const beforeFetching = () => Promise.race([cancelled, turn.beforeFetching()]);
      return await work({ link, transport, beforeFetching, halt, counting, attempt, turn }, others);
    } catch (error) {
      // The store's own error says more, unless a request has left that the caller must know of.
      const hasLeft =
        error instanceof rust.Outcome && (JSON.parse(error.json()) as FailureFacts).advice === "check_outcome";
      throw halted && !hasLeft ? halted.error : error;
    } finally {
      turn.end();
      sockets.spares?.close();
      // A store that ended later could undo one of the next call's.
      if (counting.pending) await Promise.race([counting.pending, cancelled.catch(() => {})]);
      signal?.removeEventListener("abort", abort);
    }
  });
}

function transportFor(config: string, relay: FleetOptions["relay"], resolve: Record<string, string>, attempt: string) {
  const listed = JSON.parse(rust.relays(config)) as { ticket: string; relays: string[] };
  const relays = relay === undefined ? listed.relays : [relay].flat();
  const overWebSocket = webSockets(relays, listed.ticket, () => rust.new_tag(attempt));
  if (relay === undefined && environment.direct) return environment.direct(resolve, overWebSocket);
  if (relays.length === 0) throw usage("a browser can't open TCP connections, so it needs a relay");
  if (!relays.every((url) => /^([\w.-]+=)?wss?:\/\/./.test(url)))
    throw usage("a relay's address is a ws:// or wss:// URL");
  return overWebSocket;
}

const sessions = new WeakMap<Prepared, { made: rust.Sessions; attempt: string }>();

export function keep(made: rust.Sessions, attempt: string): Prepared {
  const prepared: Prepared = { close: () => take(prepared)?.free() };
  sessions.set(prepared, { made, attempt });
  return prepared;
}

export function take(prepared: Prepared | undefined): rust.Sessions | undefined {
  const taken = prepared && sessions.get(prepared);
  if (prepared) sessions.delete(prepared);
  return taken?.made;
}

export function attemptOf(prepared: Prepared | undefined): string | undefined {
  return prepared && sessions.get(prepared)?.attempt;
}

export function pairs(headers: PageRequest["headers"] = []): (readonly [string, string])[] {
  // JavaScript's own error would quote a text, which may hold a login.
  if (typeof headers !== "object" || headers === null) throw usage("`headers` must be an object, or a list of pairs");
  return Symbol.iterator in headers ? [...headers] : Object.entries(headers);
}

/** A request as the module takes it: JSON, and the body. */
export function split(request: PageRequest): [string, Uint8Array | undefined] {
  const { headers, body, ...line } = plain(request);
  const content = typeof body === "string" ? new TextEncoder().encode(body) : body;
  return [encode({ ...line, headers: pairs(headers) }), content == null ? undefined : bytes(content, "body")];
}
