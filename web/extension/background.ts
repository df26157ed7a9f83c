// Opens the borrower's tab for an ask from the marketplace, and tidies up afterwards.

import { betweenTabs, giveUpAccess } from "./access.js";
import { forget, rest } from "./counts.js";
import { loadMarketplace } from "./marketplace.js";
import { type Asked, type Message, send } from "./messages.js";
import { migrate } from "./storage.js";

const FLOW = chrome.runtime.getURL("flow.html");
/** Loaded once, so that asks which wait for it go on in the order in which they came. */
const marketplace = loadMarketplace();

/** The ask that is on its way to a new tab. */
interface Pending {
  key: string;
  asked: Asked;
  tabId?: number;
  /** Resolved when the tab has the ask, or has closed. */
  opened: PromiseWithResolvers<void>;
  /** Resolves when this is no longer the pending ask. */
  ended: Promise<void>;
}

let pending: Pending | undefined;
/** Counts the asks, since only the newest may open a tab. */
let newest = 0;

/** Resolves once the new tab has the ask, or never will. */
async function open({ id, signed }: Message & { type: "ask" }, sender: chrome.runtime.MessageSender): Promise<void> {
  // The origin is the browser's word, never the page's. A match pattern covers every port, so it isn't enough.
  const { origin = "", frameId, tab } = sender;
  const { origins } = await marketplace;
  if (frameId !== 0 || tab?.id === undefined || !origins.includes(origin)) return;
  const turn = ++newest;
  // One tab is opened at a time, so that the next can end it.
  await pending?.ended;
  if (turn !== newest) return;
  const ended = Promise.withResolvers<void>();
  const key = crypto.randomUUID();
  const opening: Pending = {
    key,
    asked: { id, signed, origin, tabId: tab.id },
    opened: Promise.withResolvers(),
    ended: ended.promise,
  };
  pending = opening;
  try {
    await send({ type: "superseded" });
    opening.tabId = (await chrome.tabs.create({ url: `${FLOW}#${key}`, index: tab.index + 1 })).id;
    await opening.opened.promise;
  } finally {
    pending = undefined;
    ended.resolve();
  }
}

chrome.runtime.onMessage.addListener((message: Message, sender, reply) => {
  if (message.type === "ask") {
    void open(message, sender).finally(reply);
    return true;
  }
  if (message.type === "leaving") tidy();
  const isExpected = "key" in message && message.key === pending?.key && sender.url?.startsWith(FLOW);
  if (isExpected && message.type === "collected") pending?.opened.resolve();
  reply(isExpected ? pending?.asked : undefined);
  return false;
});

function tidy(): void {
  void migrate()
    .finally(forget)
    .finally(() => betweenTabs(() => giveUpAccess().then(rest)));
}

chrome.tabs.onRemoved.addListener((tabId) => {
  if (tabId === pending?.tabId) pending.opened.resolve();
  tidy();
});
chrome.alarms.onAlarm.addListener(tidy);
// A restart or an update may drop the alarm.
chrome.runtime.onStartup.addListener(tidy);
chrome.runtime.onInstalled.addListener(tidy);
