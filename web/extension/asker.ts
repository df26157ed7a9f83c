// The marketplace's page that asked. It hears nothing from this tab but what the borrower chooses to send,
// or that the tab closed.

import type { FailureReport } from "blindnotary/page";

import { type Asked, type OnPort, send } from "./messages.js";

export interface Asker extends Asked {
  /** Resolves when the page has closed or moved on. */
  gone: Promise<void>;
  share(proof: Uint8Array<ArrayBuffer>): Promise<void>;
  report(report: FailureReport): Promise<void>;
}

/** Undefined if nobody is waiting for this tab, as after a reload. */
export async function meetAsker(): Promise<Asker | undefined> {
  const key = location.hash.slice(1);
  const asked = await send<Asked>({ type: "collect", key });
  if (!asked) return undefined;
  const port = chrome.tabs.connect(asked.tabId, { name: asked.id, frameId: 0 });
  const gone = new Promise<void>((resolve) =>
    port.onDisconnect.addListener(() => resolve(void chrome.runtime.lastError)),
  );
  const isWaiting = new Promise<true>((resolve) => port.onMessage.addListener(() => resolve(true)));
  const met = await Promise.race([isWaiting, gone]);
  await send({ type: "collected", key });
  if (!met) return undefined;
  /** The page hangs up once it has its answer. */
  const answer = (message: OnPort) => (port.postMessage(message), gone);
  return {
    ...asked,
    gone,
    share: async (proof) => answer({ proof: await base64(proof) }),
    report: (report) => answer({ report }),
  };
}

function base64(bytes: Uint8Array<ArrayBuffer>): Promise<string> {
  const reader = new FileReader();
  reader.readAsDataURL(new Blob([bytes]));
  return new Promise((resolve) => (reader.onload = () => resolve((reader.result as string).split(",")[1]!)));
}
