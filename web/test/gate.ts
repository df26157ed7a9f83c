// A TCP proxy that a test can make fail as a network or a server would.

import { connect, createServer, type Socket } from "node:net";

import { listen } from "./stage.js";

/**
 * - `down`: drops every connection.
 * - `hung`: takes connections, and carries nothing.
 * - `freezing`: hangs from the moment that a relay's client first sends bytes for the server.
 * - `newer`: the relay behind it reads another version in the client's first message.
 */
type Mode = "open" | "down" | "hung" | "freezing" | "newer";

/** A masked WebSocket frame of 126 bytes or more has 8 bytes of header, and the message starts `{"version":`. */
const VERSION_AT = 8 + 11;
const TEXT_FRAME = 0x81;
const BINARY_FRAME = 0x82;

export class Gate {
  /** The one that last carried the first bytes for a server. */
  static lastUsed: Gate | undefined;
  mode: Mode = "open";
  connections = 0;
  /** The connections on which a relay's client has sent bytes for the server. */
  requests = 0;
  url = "";
  readonly #sockets = new Set<Socket>();

  /** `target` is a `ws://` URL or `HOST:PORT`. */
  static async before(target: string): Promise<Gate> {
    const gate = new Gate();
    const { hostname, port } = new URL(target.includes("://") ? target : `ws://${target}`);
    gate.url = `ws://127.0.0.1:${await listen(createServer((near) => gate.#carry(near, hostname, Number(port))))}`;
    return gate;
  }

  /** Ends what is under way, and carries on in this mode. */
  reset(mode: Mode = "open"): void {
    for (const socket of this.#sockets) socket.destroy();
    this.mode = mode;
    this.connections = this.requests = 0;
  }

  #carry(near: Socket, host: string, port: number): void {
    this.connections++;
    if (this.mode === "down") return void near.destroy();
    const far = connect({ host, port, noDelay: true });
    let isUsed = false;
    for (const [from, to] of [
      [near, far],
      [far, near],
    ] as const) {
      this.#sockets.add(from.unref().setNoDelay());
      from.on("error", () => {}).on("close", () => (this.#sockets.delete(from), this.mode === "hung" || to.end()));
      from.on("data", (bytes: Buffer) => {
        if (from === near && bytes[0] === BINARY_FRAME && !isUsed) {
          isUsed = true;
          this.requests++;
          Gate.lastUsed = this;
          if (this.mode === "freezing") this.mode = "hung";
        }
        if (from === near && this.mode === "newer" && bytes[0] === TEXT_FRAME) bytes[VERSION_AT]! ^= 0b11;
        if (this.mode !== "hung") to.write(bytes);
      });
    }
  }
}
