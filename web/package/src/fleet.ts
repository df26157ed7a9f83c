// What every call that reaches a fleet shares: sockets, progress, cancelling, and prepared sessions.

import { Counting } from "./counting.js";
import { environment } from "./environment.js";
import { helper } from "./helper.js";
import { bytes, call, encode, plain, rust, text, usage } from "./module.js";
import type { Transport } from "./socket.js";
import { Turn } from "./turns.js";
import type { FleetOptions, PageRequest, Prepared } from "./types.js";
import { webSockets } from "./websocket.js";

/** What one call has for reaching its fleet. */
interface Way {
  link: rust.Link;
  transport: Transport;
  /** Resolves once the call may send its requests, and rejects if it is aborted first. */
  beforeFetching: () => Promise<void>;
  /** Ends the call with this error. No further byte reaches a notary. */
  halt: (error: unknown) => void;
  counting: Counting;
  attempt: string;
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
    let isHalted = false;
    let cancel!: Way["halt"];
    const cancelled = new Promise<never>((_, reject) => (cancel = reject));
    function halt(error: unknown): void {
      isHalted = true;
      cancel(error);
    }
    const abort = () => cancel(signal?.reason);
    // An abort lets the module finish the session of a request that can't be sent again, and a halt doesn't.
    const ending = cancelled.catch((error: unknown) => (isHalted ? cancelled : error));
    // A call with a bad option ends before the module listens.
    ending.catch(() => {});
    signal?.addEventListener("abort", abort);
    const turn = new Turn();
    try {
      const transport = {
        ...sockets,
        helper,
        // The module hears of a halt only once it next waits.
        notary(address: string) {
          const socket = sockets.notary(address);
          const write = socket.write.bind(socket);
          socket.write = (bytes) => {
            if (!counting.pending) return isHalted ? undefined : write(bytes);
            const copy = bytes.slice();
            counting.inTurn(() => (isHalted || !socket.isOpen ? undefined : write(copy)));
          };
          return socket;
        },
        server: (host: string, port: number, relay?: string) => turn.watch(sockets.server(host, port, relay)),
        beforeArithmetic: () => turn.beforeArithmetic(),
        closeSpares: () => sockets.spares?.close(),
      };
      const settings = encode({ configs, attempt, notaries, retrySeconds, cacert });
      const link = new rust.Link(settings, transport, listener, ending);
      const beforeFetching = () => Promise.race([cancelled, turn.beforeFetching()]);
      return await work({ link, transport, beforeFetching, halt, counting, attempt }, others);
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
