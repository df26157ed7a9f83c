// Runs in the marketplace's pages, and answers `blindnotary/page` as the extension does.

import type { Delivery } from "blindnotary/host";
import { EVENTS, listen, PROTOCOL, type SignedAsk, tell } from "blindnotary/page";

import type { FromMarketplace } from "../src/messages";
import { hear, post } from "./bridge";

declare const given: { origin: string; version: string };

if (location.origin === given.origin && !window.blindnotaryHear) {
  /** How far each ask has come. The app repeats a delivery until it hears `got`, and only then deletes its proof. */
  const asks = new Map<string, { stage: "asked" | "answered" | "got"; confirms?: boolean }>();
  const confirm = (id: string): void => {
    asks.set(id, { stage: "got" });
    post<FromMarketplace>({ type: "got", id });
  };
  listen(EVENTS.hello, () => tell(EVENTS.here, { protocol: PROTOCOL, version: given.version }));
  listen<{ id: string; signed: SignedAsk; confirms?: boolean }>(EVENTS.ask, ({ id, signed, confirms }) => {
    asks.set(id, { stage: "asked", confirms });
    post<FromMarketplace>({ type: "ask", id, signed });
  });
  listen<{ id: string }>(EVENTS.cancel, ({ id }) => {
    if (asks.delete(id)) post<FromMarketplace>({ type: "cancel", id });
  });
  listen<{ id: string }>(EVENTS.delivered, ({ id }) => confirm(id));
  listen<{ url: string }>(EVENTS.leave, ({ url }) => post<FromMarketplace>({ type: "leave", id: "", url }));
  addEventListener("pagehide", () => {
    for (const [id, { stage }] of asks) if (stage !== "got") post<FromMarketplace>({ type: "gone", id });
  });
  hear<{ id: string; delivery?: Delivery }>(({ id, delivery }) => {
    const ask = asks.get(id);
    if (!ask) return post<FromMarketplace>({ type: "gone", id });
    if (ask.stage === "asked") {
      ask.stage = "answered";
      tell(EVENTS.answer, { ...delivery, id });
    }
    if (!(ask.confirms && delivery && "proof" in delivery)) confirm(id);
  });
}
