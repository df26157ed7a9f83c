// Whose messages the bridge takes, and what it makes of them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";

import type { FlowEvent } from "blindnotary/host";

import { Reports } from "../src/reports.js";

const BANK = "https://www.bank.test";
const SENT = { type: "sent", secret: "s", id: "1", hasCookies: true, method: "GET", url: `${BANK}/me`, headers: [] };
const ARRIVED = { type: "arrived", secret: "s", url: `${BANK}/mail/7`, referrer: BANK, status: 200, headers: [] };

/** The request that the flow is told of, if any. */
async function told(message: unknown, sender = BANK, via = BANK) {
  const events: FlowEvent[] = [];
  const watching = { secret: "s", sites: ["bank.test", "cards.test"], bodies: [] };
  const reports = new Reports(
    watching,
    () => Promise.resolve("id=jar"),
    (event) => events.push(event),
    () => {},
  );
  reports.navigating(via);
  reports.hear(JSON.stringify(message), sender);
  await setImmediate();
  assert.ok(events.every(({ type }) => type !== "failed"));
  return events.find((event) => event.type === "request_sent");
}

test("the initiator is the WebView's word, and the cookies are the store's", async () => {
  const sent = await told({
    ...SENT,
    initiator: "https://cards.test",
    byHost: true,
    headers: [["cookie", "id=forged"]],
  });
  assert.deepEqual(sent?.request, {
    id: "1",
    kind: "script",
    window: 1,
    method: "GET",
    url: SENT.url,
    initiator: BANK,
  });
  assert.deepEqual(sent.headers, [["Cookie", "id=jar"]]);
});

test("a message needs the secret and the bank's origin", async () => {
  for (const secret of ["other", undefined]) assert.equal(await told({ ...SENT, secret }), undefined);
  for (const sender of [
    "null",
    "http://bank.test",
    "https://notbank.test",
    "https://bank.test@ads.test",
    "https://bank.test.ads.test",
  ]) {
    assert.equal(await told(SENT, sender), undefined);
  }
});

test("a report gets no other site's cookies", async () => {
  assert.equal(await told({ ...SENT, url: "https://other.test/me" }), undefined);
  assert.deepEqual((await told({ ...SENT, url: "https://cards.test/me" }))?.headers, []);
});

test("malformed and oversized messages are dropped", async () => {
  for (const message of [
    null,
    7,
    { ...SENT, headers: [[1]] },
    { ...ARRIVED, status: -1 },
    { ...SENT, body: "x".repeat(1 << 20) },
  ]) {
    assert.equal(await told(message), undefined);
  }
});

test("only a page that the bank itself went to is the bank's choice", async () => {
  assert.equal((await told(ARRIVED))!.request.initiator, BANK);
  assert.equal((await told(ARRIVED, BANK, "https://ads.test/redirect"))!.request.initiator, undefined);
  assert.equal((await told({ ...ARRIVED, referrer: "https://ads.test/" }))!.request.initiator, undefined);
});
