// Runs in the marketplace's pages, and carries an ask out and a proof in. It decides nothing.

import { EVENTS, listen, PROTOCOL, type SignedAsk, tell } from "blindnotary/page";

import { type OnPort, send } from "./messages.js";

/** The asks that no tab of the extension has taken up yet. */
const unclaimed = new Set<string>();

listen(EVENTS.hello, () => tell(EVENTS.here, { protocol: PROTOCOL, version: chrome.runtime.getManifest().version }));

listen<{ id: string; signed: SignedAsk }>(EVENTS.ask, ({ id, signed }) => {
  unclaimed.add(id);
  void send({ type: "ask", id, signed }).then(() => unclaimed.delete(id) && tell(EVENTS.answer, { id }));
});

chrome.runtime.onConnect.addListener((port) => {
  const id = port.name;
  if (!unclaimed.delete(id)) return port.disconnect();
  port.onMessage.addListener((answer: Exclude<OnPort, string>) => {
    tell(EVENTS.answer, { ...answer, id });
    port.disconnect();
  });
  port.onDisconnect.addListener(() => tell(EVENTS.answer, { id }));
  port.postMessage("waiting" satisfies OnPort);
});
