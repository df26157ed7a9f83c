// What the package's sockets keep, and for how long.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";

import { WebSocket, WebSocketServer } from "ws";

import { Dials } from "../package/dist/dials.js";
import { environment } from "../package/dist/environment.js";
import { Socket } from "../package/dist/socket.js";
import { Spares } from "../package/dist/spares.js";

class Echo extends Socket {
  isOpen = true;

  async connect(): Promise<void> {}

  write(bytes: Uint8Array): void {
    this.received(bytes);
  }

  close(): void {
    this.isOpen = false;
  }
}

test("a chunk is wiped and freed when the next is asked for, and no sooner", (t) => {
  const free = t.mock.method(environment, "free", () => {});
  const freed = () => free.mock.calls.map((call) => [...call.arguments[0]!]);
  const socket = new Echo();
  socket.write(Uint8Array.of(1, 2));
  socket.write(Uint8Array.of(3));
  assert.deepEqual([socket.take(), freed()], [Uint8Array.of(1, 2), []]);
  assert.deepEqual([socket.take(), freed()], [Uint8Array.of(3), [[0, 0]]]);
  assert.deepEqual([socket.take(), socket.take(), freed()], [undefined, undefined, [[0, 0], [0]]]);
});

for (const isCalledOff of [false, true]) {
  test(`a spare that is wanted before any relay has answered is ${isCalledOff ? "called off" : "opened later"}`, async () => {
    const server = { host: "harbor.test", port: 443 };
    const dialled: string[] = [];
    const spares = new Spares((relay) => (dialled.push(relay), new Echo()));
    spares.renew([server]);
    spares.take("near", server);
    if (isCalledOff) spares.close();
    await turn();
    spares.close();
    assert.deepEqual(dialled, isCalledOff ? ["near"] : ["near", "near"]);
  });
}

test("a dial takes over one that was just dropped, if that is young, unopened and to the same notary", async (t) => {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  await once(server, "listening");
  t.after(() => server.close());
  t.mock.method(environment, "webSocket", (url: string) => new WebSocket(url).on("error", () => {}));
  const url = `ws://127.0.0.1:${(server.address() as AddressInfo).port}/`;
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  const dials = new Dials();

  const first = dials.open(url);
  dials.drop(first);
  const elsewhere = dials.open(`${url}other`);
  assert.ok(elsewhere !== first && dials.open(url) === first);
  dials.drop(elsewhere);
  await Promise.all([once(first, "open"), new Promise((resolve) => (elsewhere.onclose = resolve))]);

  dials.drop(first);
  const old = dials.open(url);
  nowMs += 2000;
  dials.drop(old);
  assert.ok(old !== first && [first, old].every(({ readyState }) => readyState >= WebSocket.CLOSING));
});
