// Proves off the tab's thread. The sessions' keys never leave this worker.

import * as blindnotary from "blindnotary";
import type { SignedAsk } from "blindnotary/page";
import { expose } from "comlink";

import { attempt } from "../ui/outcome.js";
import { siteOf } from "./cookies.js";
import { patternOf } from "./access.js";
import type { Marketplace } from "./marketplace.js";

export type Shared = blindnotary.Disclosed;

/** The review lists all that needs consent, and shares nothing until the borrower presses Share. */
const REVIEWED = { willReview: true };
/** Only templates that the marketplace has signed are run, and it vouches for their GETs. */
const ALLOW = ["reads"];

const loaded = blindnotary.init(new URL("blindnotary.wasm", location.href));
/** Checks the ask anew each time, since it expires. */
let readAsk: () => Promise<blindnotary.Ask>;
let template: string;
let cacert: string | undefined;
let capture: Uint8Array;
let login: PromiseWithResolvers<blindnotary.TemplateLogin>;
let loggingIn: blindnotary.LoginSignal;
let onSessionsLost: (count: number) => void;
/** Resolves once every count so far is stored. Sockets wait for it, so no guess is possible before it is counted. */
let stored = Promise.resolve();

const prover = {
  open: ({ trust, templateKeys, testAuthority }: Marketplace, signed: SignedAsk, origin: string) =>
    attempt(async () => {
      await loaded;
      readAsk = () => blindnotary.readAsk(signed, { trust, templateKeys, origin });
      const ask = await readAsk();
      template = ask.template;
      cacert = testAuthority;
      return { bind: ask.bind, template: await blindnotary.readTemplate(template) };
    }),

  /**
   * The ask chooses the notaries' and relays' addresses, and a notary names others. Only the fleet's sites may be
   * dialled, and none that the extension may read, since Firefox gives a WebSocket all the cookies of such a site.
   */
  guardSockets: (fleetSites: string[], readable: string[]) => {
    globalThis.WebSocket = class extends WebSocket {
      /** The messages that wait for a count. A relay isn't expected to answer what hasn't left. */
      #held = 0;

      constructor(address: string | URL) {
        const site = siteOf(new URL(address).hostname);
        if (readable.includes(patternOf(site))) throw new Error(`no notary or relay may be on a bank's site, ${site}`);
        if (!fleetSites.includes(site)) throw new Error(`this extension wasn't built with ${site} in fleetHosts`);
        super(address);
      }

      override get bufferedAmount(): number {
        return super.bufferedAmount + this.#held;
      }

      override send(data: Parameters<WebSocket["send"]>[0]): void {
        this.#held++;
        void stored.then(() => {
          this.#held--;
          if (this.readyState === WebSocket.OPEN) super.send(data);
        });
      }

      override close(): void {
        void stored.then(() => super.close());
      }
    };
  },

  /**
   * Carries on from the sessions that failed before any login. Both counts go through one listener, which keeps them
   * in order: the login's must be stored before the other is cleared.
   */
  count: (unclaimed: number, store: (whose: "login" | "unclaimed", count: number) => Promise<void>) => {
    const storing = (whose: "login" | "unclaimed") => (count: number) => {
      stored = stored.then(() => store(whose, count));
    };
    loggingIn = new blindnotary.LoginSignal({ sessionsLost: unclaimed, onSessionsLost: storing("unclaimed") });
    onSessionsLost = storing("login");
  },

  submitted: () => loggingIn.submitted(),

  /** It is called whenever the bank has answered a request. */
  take: (requests: blindnotary.SeenRequest[]) => {
    loggingIn.dispatchEvent(new Event("activity"));
    return blindnotary.takeValues(template, { requests }, ALLOW);
  },

  hasFields: (index: number, body: Uint8Array, contentType: string) =>
    blindnotary.hasFields(template, index, body, contentType),

  /** Prepares the sessions, and proves once `logIn` is called. */
  begin: (onProgress: (progress: blindnotary.Progress) => void, onPreview: (view: blindnotary.Verified) => void) => {
    login = Promise.withResolvers();
    const { promise } = login;
    return attempt(async (): Promise<Shared> => {
      const { config, relay, bind } = await readAsk();
      const options = { config, relay, cacert, bind, onProgress, onPreview, onSessionsLost, login: promise, loggingIn };
      // The tab may close, or read the count again, as soon as it has the outcome.
      const choices = { ...REVIEWED, allow: ALLOW };
      const proved = await blindnotary.proveTemplate(template, { ...options, ...choices }).finally(() => stored);
      capture = proved.capture;
      return { proof: proved.proof, view: proved.view };
    });
  },

  disclosesSame: blindnotary.disclosesSame,

  candidates: (field: string) => blindnotary.candidates(capture, field),

  pick: (picks: Record<string, number>) => attempt(() => blindnotary.disclose(capture, { picks, ...REVIEWED })),

  /** The ask may have expired meanwhile. */
  logIn: (sources: blindnotary.TemplateLogin) => login.resolve(readAsk().then(() => sources)),
};

export type Prover = typeof prover;
expose(prover);
