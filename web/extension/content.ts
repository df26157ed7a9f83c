// Runs in the marketplace's pages, and carries an ask out and a proof in. It decides nothing.

import { EVENTS, listen, PROTOCOL, type SignedAsk, tell } from "blindnotary/page";

import { type OnPort, send } from "./messages.js";

/** The asks that have no answer yet, each with the port of the extension's tab once that has taken it up. */
const waiting = new Map<string, chrome.runtime.Port | undefined>();

/** With no `outcome`, the answer is "not shared". */
function answer(id: string, outcome?: Exclude<OnPort, string>): void {
  const port = waiting.get(id);
  if (!waiting.delete(id)) return;
  tell(EVENTS.answer, { ...outcome, id });
  port?.disconnect();
}

listen(EVENTS.hello, () => tell(EVENTS.here, { protocol: PROTOCOL, version: chrome.runtime.getManifest().version }));

listen<{ id: string; signed: SignedAsk }>(EVENTS.ask, ({ id, signed }) => {
  waiting.set(id, undefined);
  void send({ type: "ask", id, signed }).then(() => waiting.get(id) ?? answer(id));
});

listen<{ id: string }>(EVENTS.cancel, ({ id }) => {
  waiting.get(id)?.postMessage("withdrawn" satisfies OnPort);
  answer(id);
});

chrome.runtime.onConnect.addListener((port) => {
  const id = port.name;
  if (!waiting.has(id) || waiting.get(id)) return port.disconnect();
  waiting.set(id, port);
  port.onMessage.addListener((outcome: Exclude<OnPort, string>) => answer(id, outcome));
  port.onDisconnect.addListener(() => answer(id));
  port.postMessage("waiting" satisfies OnPort);
});

// When a page is kept for the Back button, browsers don't tell both ends of its ports.
addEventListener("pagehide", () => {
  for (const id of waiting.keys()) answer(id);
});
