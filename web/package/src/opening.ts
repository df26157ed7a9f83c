// Firefox opens one WebSocket to an IP address at a time, so a hung relay holds up every node that shares its address.

/** How long the first in line may hold up a socket to another port or path of its host. */
const SAME_HOST_MS = 1500;
/** Another name may have another address, and then the first is only slow. This is half of a dial's time. */
const OTHER_HOST_MS = 4000;

export interface Opening {
  readonly url: URL;
  /** Fails the connection, which then leaves the line. */
  giveWay(): void;
}

/** The sockets that have yet to open, oldest first. */
export class Line {
  readonly #sockets = new Set<Opening>();
  #first: Opening | undefined;
  #firstForMs = 0;

  join(socket: Opening): void {
    this.#sockets.add(socket);
  }

  leave(socket: Opening): void {
    this.#sockets.delete(socket);
  }

  /** Notes that `ms` have passed for `socket`. If it must give way, so do all to its URL, or each would take as long. */
  wait(socket: Opening, ms: number): void {
    const line = [...this.#sockets];
    if (line[0] !== socket) return;
    this.#firstForMs = (this.#first === socket ? this.#firstForMs : 0) + ms;
    this.#first = socket;
    const isAlike = ({ url }: Opening) => url.href === socket.url.href;
    const patience = ({ url }: Opening) => (url.hostname === socket.url.hostname ? SAME_HOST_MS : OTHER_HOST_MS);
    if (line.some((other) => !isAlike(other) && this.#firstForMs >= patience(other))) {
      // From the back, since closing the first lets the browser start on the next.
      for (const alike of line.filter(isAlike).reverse()) alike.giveWay();
    }
  }
}
