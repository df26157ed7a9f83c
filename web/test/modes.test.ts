// The WebAssembly module against hardened servers, through a relay as in a browser.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { prove, verify } from "blindnotary";

import { Gate } from "./gate.js";
import { type Demo, start, startBank, startDemo, stopAll } from "./stage.js";

let demo: Demo;

before(async () => (demo = await startDemo()));
after(stopAll);

for (const only of ["tls13,x25519", "aes256", "p384"]) {
  test(`proves and verifies a page from a server that has only ${only}`, async () => {
    const server = `harbor.test:${await startBank(demo.file(only), "--only", only, "--tickets")}`;
    const cacert = demo.read(`${only}/ca.pem`);
    const flags = ["--trust", demo.file("trust.json"), "--allow", server, "--resolve", `${server}:127.0.0.1`];
    const relay = await start("blindnotary", "relay", "--json", "--listen", "127.0.0.1:0", ...flags).next<{
      addr: string;
    }>();

    const url = `https://${server}/blocked`;
    const config = demo.read("client.toml");
    const { proof, view } = await prove({ url }, { config, cacert, relay: `ws://${relay.addr}`, reveal: ["body"] });
    const verified = await verify(proof, { trust: demo.read("trust.json"), url, status: 403, cacert });
    assert.deepEqual([verified.valid, verified.response], [true, view.response]);

    // The relay freezes once the request has left, and the notary is not to blame.
    const gates = [await Gate.before(relay.addr), await Gate.before(relay.addr)];
    let frozen: Gate | undefined;
    const onProgress = ({ step }: { step: string }) => {
      // The request is the next thing to be sent. The last new connection may be a probe's, at the other relay.
      if (step === "waiting") for (const gate of gates) gate.onSending = () => ((frozen ??= gate).mode = "hung");
    };
    const page = { url: `${url}?delay_ms=500`, headers: { Cookie: "session=0123456789abcdef0123" } };
    const again = await prove(page, {
      config,
      ...demo.atOneNotary,
      cacert,
      relay: gates.map(({ url }) => url),
      reveal: ["body"],
      secrets: "random",
      onProgress,
    });
    for (const gate of gates) gate.reset();
    assert.deepEqual([again.attempts, again.advice], [2, undefined]);
  });
}
