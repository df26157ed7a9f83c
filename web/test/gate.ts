// A TCP proxy that a test can make fail as a network or a server would.

import { connect, createServer, type Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

import { listen } from "./stage.js";

/**
 * - `down`: drops every connection.
 * - `hung`: takes connections, and carries nothing.
 * - `deaf`: carries nothing from the client, and all that comes for it.
 * - `freezing`: hangs from the moment that a relay's client first sends bytes for the server.
 * - `slow`: carries 2 Mbit/s towards the client, on each connection.
 * - `newer`: the relay behind it reads another version in the client's first message.
 */
export type Mode = "open" | "down" | "hung" | "deaf" | "freezing" | "slow" | "newer";

const SLOW_BYTES_PER_MS = 250;
/** Only a session's set-up downloads this much. */
const SET_UP_BYTES = 1e6;

/** A masked WebSocket frame of 126 bytes or more has 8 bytes of header, and the message starts `{"version":`. */
const VERSION_AT = 8 + 11;
const TEXT_FRAME = 0x81;
const BINARY_FRAME = 0x82;
/** A client's answer to an empty ping is this byte, a length and a mask. */
const PONG_FRAME = 0x8a;
const PONG_BYTES = 6;

/** The type of a client's first frame in these bytes, after any pongs that were read with it. */
function firstFrame(bytes: Buffer): number | undefined {
  return bytes[0] === PONG_FRAME ? firstFrame(bytes.subarray(PONG_BYTES)) : bytes[0];
}

export class Gate {
  mode: Mode = "open";
  connections = 0;
  /** The connections on which a relay's client has sent bytes for the server. */
  requests = 0;
  /** The connections that have downloaded a session's set-up. */
  setUps = 0;
  /** The bytes that have come for clients. */
  downloaded = 0;
  /** Once the client has been sent this many further bytes, the gate hangs at the client's next word. */
  allowance = Infinity;
  /** Is called just before `requests` grows. */
  onRequest: (() => void) | undefined;
  /** Is called whenever a relay's client sends bytes for the server, before they are passed on. */
  onSending: (() => void) | undefined;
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
    this.cut();
    this.mode = mode;
    this.connections = this.requests = this.setUps = 0;
    this.allowance = Infinity;
    this.onRequest = this.onSending = undefined;
  }

  /** Ends what is under way. */
  cut(): void {
    for (const socket of this.#sockets) socket.destroy();
  }

  #carry(near: Socket, host: string, port: number): void {
    this.connections++;
    if (this.mode === "down") return void near.destroy();
    const far = connect({ host, port, noDelay: true });
    let isUsed = false;
    let downloaded = 0;
    let trickling = Promise.resolve();
    for (const [from, to] of [
      [near, far],
      [far, near],
    ] as const) {
      this.#sockets.add(from.unref().setNoDelay());
      const end = () => (this.#sockets.delete(from), this.mode === "hung" || to.end());
      from.on("error", () => {}).on("close", () => void trickling.then(end));
      from.on("data", (bytes: Buffer) => {
        if (from === near && firstFrame(bytes) === BINARY_FRAME) this.onSending?.();
        if (from === near && firstFrame(bytes) === BINARY_FRAME && !isUsed) {
          isUsed = true;
          this.onRequest?.();
          this.requests++;
          if (this.mode === "freezing") this.mode = "hung";
        }
        if (from === near && this.mode === "newer" && bytes[0] === TEXT_FRAME) bytes[VERSION_AT]! ^= 0b11;
        if (from === far) this.downloaded += bytes.length;
        if (from === far) this.allowance -= bytes.length;
        else if (this.allowance < 0) this.mode = "hung";
        if (from === far && downloaded < SET_UP_BYTES && (downloaded += bytes.length) >= SET_UP_BYTES) this.setUps++;
        if (from === far && this.mode === "slow") trickling = trickle(bytes, far, near);
        else if (this.mode !== "hung" && !(from === near && this.mode === "deaf")) to.write(bytes);
      });
    }
  }
}

/** Passes bytes on at the slow rate, and reads no more meanwhile. */
async function trickle(bytes: Buffer, from: Socket, to: Socket): Promise<void> {
  from.pause();
  const piece = 20 * SLOW_BYTES_PER_MS;
  for (let at = 0; at < bytes.length; at += piece) {
    const part = bytes.subarray(at, at + piece);
    await sleep(part.length / SLOW_BYTES_PER_MS);
    to.write(part);
  }
  from.resume();
}
