// Sockets that wait for each other, as in Firefox, on a simulated clock.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Line, type Opening } from "../package/src/opening.js";
import { Spares } from "../package/src/spares.js";

/** When each socket gives way, if the first URL takes `ms` to open and the others would open at once after it. */
function givesWay(urls: string[], ms: number) {
  const line = new Line();
  const times: (number | undefined)[] = urls.map(() => undefined);
  let now = 0;
  const sockets = urls.map((url, index) => {
    const socket: Opening = { url: new URL(url), giveWay: () => ((times[index] = now), line.leave(socket)) };
    line.join(socket);
    return socket;
  });
  while (now < ms && times[0] === undefined) {
    now += 125;
    for (const socket of sockets) line.wait(socket, 125);
  }
  return times;
}

const [HUNG, NEXT, NOTARY] = ["ws://relay.test:1", "ws://relay.test:2", "ws://notary.test"];

test("all sockets to a hung relay give way at once", () => {
  assert.deepEqual(givesWay([HUNG, HUNG, NOTARY, HUNG, NEXT], 8000), [1500, 1500, undefined, 1500, undefined]);
});

test("a hung relay gives way to a notary of another name within its dial", () => {
  assert.deepEqual(givesWay([HUNG, NOTARY, `${NOTARY}:2`], 8000), [4000, undefined, undefined]);
});

test("sockets on a slow link don't give way to each other", () => {
  assert.deepEqual(givesWay([NEXT, NEXT], 7000), [undefined, undefined]);
  assert.deepEqual(givesWay([NEXT, NOTARY], 3000), [undefined, undefined]);
});

test("spares go to the relay that answered, and not to one that was dialled later", async () => {
  const opened: string[] = [];
  const spares = new Spares((relay) => {
    opened.push(relay);
    return {
      isOpen: true,
      close() {},
      connect: () => (relay === HUNG ? new Promise<void>(() => {}) : Promise.resolve()),
    };
  });
  const server = { host: "bank.test", port: 443 };
  const [answering] = [spares.take(NEXT, server), spares.take(HUNG, server)];
  await answering.connect();
  spares.renew([server]);
  spares.close();
  assert.deepEqual(opened, [NEXT, HUNG, NEXT]);
});
