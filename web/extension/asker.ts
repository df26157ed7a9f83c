// The marketplace's page that asked. It hears nothing from this tab but what the borrower chooses to send,
// or that the tab closed.

import type { Delivery } from "blindnotary/host";

import { type Asked, type OnPort, send } from "./messages.js";

export interface Asker extends Asked {
  /** Resolves when the page has closed or moved on, or has withdrawn its ask. */
  gone: Promise<"asker_gone" | "withdrawn">;
  /** Resolves once the page has hung up, which it does when it has its answer. */
  deliver(delivery: Delivery): Promise<unknown>;
}

/** Undefined if nobody is waiting for this tab, as after a reload. */
export async function meetAsker(): Promise<Asker | undefined> {
  const key = location.hash.slice(1);
  const asked = await send<Asked>({ type: "collect", key });
  if (!asked) return undefined;
  const port = chrome.tabs.connect(asked.tabId, { name: asked.id, frameId: 0 });
  const gone: Asker["gone"] = new Promise((resolve) => {
    port.onMessage.addListener((message: OnPort) => message === "withdrawn" && resolve(message));
    port.onDisconnect.addListener(() => resolve((void chrome.runtime.lastError, "asker_gone")));
  });
  const isWaiting = new Promise((resolve) => port.onMessage.addListener(resolve));
  await Promise.race([isWaiting, gone]);
  await send({ type: "collected", key });
  return { ...asked, gone, deliver: (delivery) => (port.postMessage(delivery satisfies OnPort), gone) };
}
