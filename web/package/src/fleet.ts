// What every call that reaches a fleet shares: sockets, progress, cancelling, and prepared sessions.

import { environment } from "./environment.js";
import { helper } from "./helper.js";
import { bytes, call, encode, rust, text, usage } from "./module.js";
import type { Transport } from "./socket.js";
import type { FleetOptions, PageRequest, Prepared } from "./types.js";
import { webSockets } from "./websocket.js";

/** Runs `work` on the way to the fleet. It is given the options that aren't the fleet's. */
export function withFleet<Options extends FleetOptions, T>(
  options: Options,
  work: (link: rust.Link, others: Omit<Options, keyof FleetOptions>, transport: Transport) => Promise<T>,
): Promise<T> {
  return call(async () => {
    const { config, relay, notaries, retrySeconds, cacert, resolve = {}, onProgress, signal, ...others } = options;
    signal?.throwIfAborted();
    const configs = [config].flat().map((one) => text(one, "the option `config`"));
    const transport = { ...transportFor(configs[0] ?? "", relay, resolve), helper };
    // Deferred, so that a listener may call back into the module.
    const listener = (step: never, message: string) => queueMicrotask(() => onProgress?.({ step, message }));
    let abort = () => {};
    const cancelled = new Promise<never>((_, reject) => (abort = () => reject(signal?.reason as Error)));
    const link = new rust.Link(encode({ configs, notaries, retrySeconds, cacert }), transport, listener, cancelled);
    signal?.addEventListener("abort", abort);
    try {
      return await work(link, others, transport);
    } finally {
      transport.spares?.close();
      signal?.removeEventListener("abort", abort);
    }
  });
}

function transportFor(config: string, relay: FleetOptions["relay"], resolve: Record<string, string>) {
  const listed = JSON.parse(rust.relays(config)) as { ticket: string; relays: string[] };
  const relays = relay === undefined ? listed.relays : [relay].flat();
  const overWebSocket = webSockets(relays, listed.ticket);
  if (relay === undefined && environment.direct) return environment.direct(resolve, overWebSocket);
  if (relays.length === 0) throw usage("a browser can't open TCP connections, so it needs a relay");
  if (!relays.every((url) => /^([\w.-]+=)?wss?:\/\/./.test(url)))
    throw usage("a relay's address is a ws:// or wss:// URL");
  if (typeof WebSocket === "undefined") {
    throw usage("a relay needs WebSocket, which Node 20 has only with --experimental-websocket");
  }
  return overWebSocket;
}

const sessions = new WeakMap<Prepared, rust.Sessions>();

export function keep(made: rust.Sessions): Prepared {
  const prepared: Prepared = { close: () => take(prepared)?.free() };
  sessions.set(prepared, made);
  return prepared;
}

export function take(prepared: Prepared | undefined): rust.Sessions | undefined {
  const taken = prepared && sessions.get(prepared);
  if (prepared) sessions.delete(prepared);
  return taken;
}

export function pairs(headers: PageRequest["headers"] = []): (readonly [string, string])[] {
  return Symbol.iterator in headers ? [...headers] : Object.entries(headers);
}

/** A request as the module takes it: JSON, and the body. */
export function split({ headers, body, ...line }: PageRequest): [string, Uint8Array | undefined] {
  const content = typeof body === "string" ? new TextEncoder().encode(body) : body;
  return [encode({ ...line, headers: pairs(headers) }), content == null ? undefined : bytes(content, "body")];
}
