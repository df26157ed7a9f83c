// Runs in the marketplace's pages, and answers `blindnotary/page` as the extension does.

import type { Delivery } from "blindnotary/host";
import { EVENTS, listen, PROTOCOL, type SignedAsk, tell } from "blindnotary/page";

import type { FromMarketplace } from "../src/messages";
import { hear, post } from "./bridge";

declare const given: { origin: string; version: string };

if (location.origin === given.origin && !window.blindnotaryHear) {
  const waiting = new Set<string>();
  listen(EVENTS.hello, () => tell(EVENTS.here, { protocol: PROTOCOL, version: given.version }));
  listen<{ id: string; signed: SignedAsk }>(EVENTS.ask, ({ id, signed }) => {
    waiting.add(id);
    post<FromMarketplace>({ type: "ask", id, signed });
  });
  listen<{ id: string }>(EVENTS.cancel, ({ id }) => {
    if (waiting.delete(id)) post<FromMarketplace>({ type: "cancel", id });
  });
  addEventListener("pagehide", () => {
    for (const id of waiting) post<FromMarketplace>({ type: "gone", id });
  });
  hear<{ id: string; delivery?: Delivery }>(({ id, delivery }) => {
    const isAwaited = waiting.delete(id);
    if (isAwaited) tell(EVENTS.answer, { ...delivery, id });
    post<FromMarketplace>({ type: isAwaited ? "got" : "gone", id });
  });
}
