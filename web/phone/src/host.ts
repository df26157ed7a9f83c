// Hosts the flow for one ask. It decides nothing, and draws nothing: see docs/spec/flow.md, and BankCheck.tsx.

import type {
  BankResponse,
  Delivery,
  FlowAction,
  FlowEvent,
  FlowScreen,
  FlowStart,
  HostSettings,
} from "blindnotary/host";
import type { SignedAsk } from "blindnotary/page";

import {
  cookieHeader,
  load,
  loadCounts,
  loadParcels,
  store,
  storeCounts,
  wipeAndroidsStorage,
  wipeCookiesExcept,
} from "./device";
import { ErrandPage } from "./errands";
import { type FromProver, originOf } from "./messages";
import { Reports } from "./reports";

/** By this long after a look for the login, the bank's page has loaded, or the proof has begun. */
const LULL_MS = 2000;

/** One ask, and what to do with its answer. */
export interface Check {
  /** What the app was built to trust. Never take it from the network. */
  settings: HostSettings;
  /** What `signAsk` returned on your back end. */
  signed: SignedAsk;
  /** The origin that the ask was signed for. Its cookies are the only ones that the app's WebViews keep. */
  origin: string;
  /** Gives your back end what the borrower shared. If it rejects, a proof is offered again. */
  deliver: (delivery: Delivery) => Promise<void>;
  /** The flow is over and the login is wiped, so stop rendering it. */
  onClose: () => void;
}

/** What is to be drawn. */
export interface State {
  screen?: FlowScreen;
  bank?: { url: string; reports: Reports };
  isBankInFront: boolean;
  errands: ErrandPage[];
  /** Why the prover can't run. */
  broken?: string;
}

export class Host {
  state: State = { isBankInFront: false, errands: [] };
  tellProver: (message: FlowStart | FlowEvent) => void = () => {};
  /** The events that came before the flow began. */
  #early: FlowEvent[] | undefined = [];
  #visited = new Set<string>();
  #wiped: Promise<void> = Promise.resolve();

  constructor(
    public check: Check,
    private readonly draw: (state: State) => void,
  ) {}

  tell(event: FlowEvent): void {
    if (this.#early) this.#early.push(event);
    else this.tellProver(event);
  }

  hearProver(text: string): void {
    const message = JSON.parse(text) as FromProver;
    if ("broken" in message) this.breakDown(message.broken);
    else if ("ready" in message) this.#start().catch((error) => this.breakDown(String(error)));
    else this.#act(message.action, message.secret).catch(this.#fail);
  }

  /** Nothing that is under way can go on without the prover, and only the borrower may start again. */
  breakDown(cause: string): void {
    this.#change({ broken: cause });
    this.#wipe().catch(this.#fail);
  }

  /** The bank's top frame is going to `url`. */
  visiting(url: string): void {
    this.state.bank?.reports.navigating(url);
    this.#wipeLater(url);
  }

  /** The origin is stored, so that a later flow wipes it if the app is killed. */
  #wipeLater(url: string): void {
    const origin = originOf(url);
    if (!origin || this.#visited.has(origin)) return;
    store("visited", [...this.#visited.add(origin)]).catch(this.#fail);
  }

  raise(): void {
    this.#change({ isBankInFront: false });
  }

  bankIsGone(): void {
    this.#change({ bank: undefined, isBankInFront: false });
    this.tell({ type: "bank_closed" });
  }

  /** The next errand at that origin gets a new page. */
  errandsAreGone(page: ErrandPage): void {
    page.giveUp();
    this.#change({ errands: this.state.errands.filter((other) => other !== page) });
  }

  async leave(): Promise<void> {
    await this.#wiped.catch(() => {});
    this.check.onClose();
  }

  /** The app has stopped rendering the flow. The next flow wipes what takes a WebView. */
  abandon(): void {
    if (!this.state.bank) return;
    wipeCookiesExcept(this.check.origin).catch(this.#fail);
    wipeAndroidsStorage(this.check.origin).catch(this.#fail);
  }

  async #start(): Promise<void> {
    const { settings, signed, origin } = this.check;
    this.#visited = new Set(await load("visited"));
    const stored = { counts: await loadCounts(), parcels: await loadParcels() };
    const start: FlowStart = { host: "app", settings, asked: { signed, origin }, ...stored };
    for (const message of [start, ...this.#early!]) this.tellProver(message);
    this.#early = undefined;
  }

  async #act(action: FlowAction, secret: string): Promise<void> {
    switch (action.type) {
      case "show":
        return this.#change({ screen: action.screen });
      case "raise":
        return this.raise();
      case "check_access":
        return this.tell({ type: "access", granted: true });
      case "open_bank":
        await this.#wiped;
        // An earlier release may have left a frame's login, and no login may begin that couldn't be wiped.
        // A later page, such as a template's `visit`, needs what the login has stored.
        if (!this.state.bank) await wipeAndroidsStorage(this.check.origin);
        return this.#openBank(action, secret);
      case "show_bank":
        return this.#change({ isBankInFront: !!this.state.bank });
      case "read_cookies": {
        if (this.state.bank?.reports.hasArrived) this.#expectErrands(action.queries).catch(this.#fail);
        const headers = await Promise.all(action.queries.map(({ url }) => cookieHeader(url)));
        // The flow may need no rehearsal once it knows of the requests that the page has made meanwhile.
        await this.state.bank?.reports.told;
        return this.tell({ type: "cookies", id: action.id, headers });
      }
      case "fetch": {
        const response = await this.#errandsAt(action.request.url).run<BankResponse>(action);
        return this.tell({ type: "fetched", id: action.id, response });
      }
      case "store_counts":
        await storeCounts(action.counts);
        return this.tell({ type: "counts_stored", id: action.id });
      case "store_parcels":
        return store("parcels", action.parcels);
      case "deliver":
        // The marketplace's own cookies are missing in the midst of a wipe.
        await this.#wiped.catch(() => {});
        return this.check.deliver(action.delivery).then(
          () => this.tell({ type: "delivered", arrived: true }),
          () => this.tell({ type: "delivered", arrived: false }),
        );
      case "wipe":
        return this.#wipe();
      case "close":
        return this.leave();
    }
  }

  #openBank({ url, sites, bodies }: FlowAction & { type: "open_bank" }, secret: string): void {
    const tell = (event: FlowEvent): void => {
      if (this.state.bank?.reports === reports) this.tell(event);
    };
    const reports: Reports = new Reports({ secret, sites, bodies }, cookieHeader, tell, (url) => this.#wipeLater(url));
    this.#change({ bank: { url, reports }, isBankInFront: true });
    this.visiting(url);
    this.tell({ type: "bank_opened" });
  }

  #wipe(): Promise<void> {
    const wipe = async () => {
      this.#change({ bank: undefined, isBankInFront: false });
      await wipeCookiesExcept(this.check.origin);
      if (this.#visited.size === 0) return;
      await wipeAndroidsStorage(this.check.origin);
      for (const origin of [...this.#visited]) {
        const page = this.#errandsAt(origin);
        if (await page.run({ type: "wipe" })) this.#visited.delete(origin);
        page.view?.clearCache(true);
        this.errandsAreGone(page);
      }
      // The bank's page may have set a cookie while it closed.
      await wipeCookiesExcept(this.check.origin);
      await store("visited", [...this.#visited]);
    };
    return (this.#wiped = this.#wiped.then(wipe, wipe));
  }

  /** A `fetch` may follow the login. Its page is slow to start, so that is done while the borrower types. */
  async #expectErrands(places: { url: string }[]): Promise<void> {
    await new Promise<void>((resolve) => setTimeout(resolve, LULL_MS));
    if (this.state.isBankInFront) for (const { url } of places) this.#errandsAt(url);
  }

  #errandsAt(url: string): ErrandPage {
    const origin = originOf(url);
    if (!origin) throw new Error(`an app can't reach ${url}: its host must be a name or an IPv4 address`);
    const known = this.state.errands.find((page) => page.origin === origin);
    const page = known ?? new ErrandPage(origin);
    if (!known) this.#change({ errands: [...this.state.errands, page] });
    return page;
  }

  #change(change: Partial<State>): void {
    this.state = { ...this.state, ...change };
    this.draw(this.state);
  }

  readonly #fail = (error: unknown): void => this.tell({ type: "failed", message: String(error) });
}
