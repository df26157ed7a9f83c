// When a login comes while a notary is being dialled, the module hangs up and at once dials again. The second dial takes
// over the first one's WebSocket, whose two round trips are then under way already.

import { environment } from "./environment.js";

/** A dial that has taken longer may have been dropped because it hangs. */
const YOUNG_MS = 2000;

export class Dials {
  readonly #begun = new WeakMap<WebSocket, { url: string; atMs: number }>();
  readonly #dropped = new Set<WebSocket>();

  open(url: string): WebSocket {
    for (const socket of this.#dropped) {
      if (this.#begun.get(socket)!.url === url && this.#isFresh(socket) && this.#dropped.delete(socket)) return socket;
    }
    const socket = environment.webSocket(url);
    this.#begun.set(socket, { url, atMs: performance.now() });
    return socket;
  }

  /** Closes a socket, unless `open` asks for it before the thread next waits. */
  drop(socket: WebSocket): void {
    if (!this.#isFresh(socket)) return socket.close();
    this.#dropped.add(socket);
    setTimeout(() => this.#dropped.delete(socket) && socket.close());
  }

  /** One that has yet to open has carried nothing, and none of its events has been missed. */
  #isFresh(socket: WebSocket): boolean {
    return socket.readyState === socket.CONNECTING && performance.now() - this.#begun.get(socket)!.atMs < YOUNG_MS;
  }
}
