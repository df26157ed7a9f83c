// What the content script, the background and the borrower's tab say to each other.
//
//   content script -> background   ask        answered once the tab has it, or never will
//   tab -> background              collect    answered with the Asked
//   tab -> content script          a port, named by the ask's id. Its end means "not shared"
//   tab -> background              collected
//   background -> older tabs       superseded
//   tab -> background              leaving    the tab is going to another address

import type { Delivery } from "blindnotary/host";
import type { SignedAsk } from "blindnotary/page";

export type Message =
  | { type: "ask"; id: string; signed: SignedAsk }
  | { type: "collect" | "collected"; key: string }
  | { type: "superseded" | "leaving" };

/** An ask, and where the browser says that it came from. */
export interface Asked {
  id: string;
  signed: SignedAsk;
  origin: string;
  tabId: number;
}

/** The content script says "waiting" if it knows the port's name, and later perhaps "withdrawn". The tab delivers. */
export type OnPort = "waiting" | "withdrawn" | Delivery;

export function send<Reply = void>(message: Message): Promise<Reply | undefined> {
  // It rejects when nobody listens.
  return chrome.runtime.sendMessage<Message, Reply>(message).catch(() => undefined);
}
