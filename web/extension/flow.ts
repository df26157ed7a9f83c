// The borrower's tab, which hosts the flow for one ask. It decides nothing: see docs/spec/flow.md.

import type { FlowAction, FlowEvent } from "blindnotary/host";

import { askForAccess, builtInSites, hasAccess, holdAccess } from "./access.js";
import { type Asker, meetAsker } from "./asker.js";
import { Bank } from "./bank.js";
import { cookieHeader, fetchWithCookies } from "./cookies.js";
import { loadCounts, storeCounts } from "./counts.js";
import { loadMarketplace } from "./marketplace.js";
import { type Message, send } from "./messages.js";
import { brand, draw, drawBreakdown } from "./screens.js";
import { closeSelf, raise, raiseSelf } from "./tabs.js";
import { Workers } from "./workers.js";

const workers = new Workers(breakDown);
const bank = new Bank(tell);
let asker: Asker | undefined;
/** Resolves once the actions so far have moved the borrower between tabs. */
let moved: Promise<unknown> = Promise.resolve();

function tell(event: FlowEvent): void {
  workers.flow.postMessage(event);
}

function fail(error: unknown): void {
  tell({ type: "failed", message: String(error) });
}

async function move(how: () => Promise<unknown>): Promise<void> {
  await (moved = moved.then(how, how));
}

async function act(action: FlowAction): Promise<void> {
  switch (action.type) {
    case "show":
      return draw(action.screen, ({ choice, asksFor }, checked) => {
        tell({ type: "pressed", screen: action.screen.id, choice, checked });
        if (asksFor.length > 0) askForAccess(asksFor).then((granted) => tell({ type: "access", granted }), fail);
      });
    case "raise":
      return move(raiseSelf);
    case "check_access":
      return tell({ type: "access", granted: await hasAccess(action.sites) });
    case "open_bank":
      return move(() => bank.open(action));
    case "show_bank":
      return move(() => bank.show());
    case "read_cookies":
      return tell({ type: "cookies", id: action.id, headers: await Promise.all(action.queries.map(cookieHeader)) });
    case "fetch":
      return tell({
        type: "fetched",
        id: action.id,
        response: await fetchWithCookies(action.request, action.timeoutMs),
      });
    case "store_counts":
      await storeCounts(action.counts);
      return tell({ type: "counts_stored", id: action.id });
    case "store_parcels":
      throw new Error("an extension keeps no proofs");
    case "deliver":
      await asker!.deliver(action.delivery);
      return tell({ type: "delivered", arrived: true });
    case "wipe":
      return bank.forget();
    case "close":
      return move(() => leave(action.lookForUpdate));
  }
}

/** Closing this tab is all that the page learns of a refusal or a failure, unless the borrower reports it. */
async function leave(lookForUpdate: boolean): Promise<void> {
  // Chromium installs it once this tab is gone. Firefox looks daily by itself.
  if (lookForUpdate && "requestUpdateCheck" in chrome.runtime)
    await chrome.runtime.requestUpdateCheck().catch(() => {});
  await raise(asker?.tabId);
  await closeSelf();
}

/** The flow itself has failed. Without its worker, nothing that is still under way can go on. */
function breakDown(cause: unknown): void {
  workers.terminate();
  drawBreakdown(String(cause));
  void raiseSelf();
}

async function main(): Promise<void> {
  const { name, trust, templateKeys, fleetSites, testAuthority } = await loadMarketplace();
  brand(name);
  asker = await meetAsker();
  // The counts are read only once no older tab can write them.
  if (asker) await holdAccess();
  workers.start({
    host: "extension",
    settings: { name, trust, templateKeys, fleetSites, testAuthority, readableSites: builtInSites() },
    asked: asker && { signed: asker.signed, origin: asker.origin },
    counts: await loadCounts(),
    parcels: [],
  });
  void asker?.gone.then((type) => tell({ type }));
  const tellNetwork = () => tell({ type: "network", online: navigator.onLine });
  for (const change of ["online", "offline"]) addEventListener(change, tellNetwork);
  if (!navigator.onLine) tellNetwork();
}

workers.flow.onmessage = ({ data }: MessageEvent<FlowAction>) => void act(data).catch(fail);
chrome.runtime.onMessage.addListener((message: Message) => void (message.type === "superseded" && closeSelf()));
addEventListener("pagehide", () => void send({ type: "leaving" }));
main().catch(breakDown);
