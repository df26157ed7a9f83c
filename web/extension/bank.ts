// The bank's tab, and reports of its requests. Nothing here runs before consent.

import type { BankRequest, BodyFilter, FlowAction, FlowEvent } from "blindnotary/host";

import { patternOf } from "./access.js";
import { BANK_TABS } from "./storage.js";
import { raise } from "./tabs.js";

type Details = Omit<chrome.webRequest.WebRequestDetails, "documentLifecycle" | "frameType"> & { originUrl?: string };

const KINDS = { main_frame: "page", sub_frame: "frame", xmlhttprequest: "script" } as const;
type Type = keyof typeof KINDS;

export class Bank {
  /** The tab that was opened for the login, and those that it opened. */
  readonly #tabs = new Set<number>();
  /** Those of earlier tries. Each counts again once it goes to the bank. */
  readonly #earlier = new Set<number>();
  #login!: FlowAction & { type: "open_bank" };
  #tell: (event: FlowEvent) => void;

  constructor(tell: (event: FlowEvent) => void) {
    this.#tell = tell;
  }

  async open(login: FlowAction & { type: "open_bank" }): Promise<void> {
    const isFirst = !this.#login;
    this.#login = login;
    if (isFirst) {
      const kept = await chrome.storage.session.get<Record<string, number[] | undefined>>(BANK_TABS);
      for (const id of kept[BANK_TABS] ?? []) this.#earlier.add(id);
      this.#watch(login.sites, login.bodies);
    }
    await this.#load();
    this.#tell({ type: "bank_opened" });
  }

  /** A login may pass through another site. A tab is blank after Back, or if the bank has left a pop-up empty. */
  async show(): Promise<void> {
    const { atBank, elsewhere } = await this.#sort(this.#tabs);
    if (!(await raise(atBank.at(-1) ?? elsewhere.at(-1)))) await this.#load();
  }

  /** Loads the login page, in a tab of this try or an earlier one if there is any to spare. */
  async #load(): Promise<void> {
    const { atBank, blank } = await this.#sort([...this.#tabs, ...this.#earlier]);
    // A tab that has gone on to another site may hold the borrower's own work by now.
    const spare = atBank[0] ?? blank[0];
    if (spare === undefined) {
      for (const id of this.#tabs) this.#earlier.add(id);
      this.#tabs.clear();
    }
    // The tab's id is known before its first request is made.
    const id = (await raise(spare)) ? spare! : (await chrome.tabs.create({ url: "about:blank" })).id!;
    await this.#adopt(id);
    await chrome.tabs.update(id, { url: this.#login.url });
  }

  /** Sorts tabs by what they show, and leaves out those that have closed. */
  async #sort(ids: Iterable<number>): Promise<Record<"atBank" | "blank" | "elsewhere", number[]>> {
    const sorted: Record<"atBank" | "blank" | "elsewhere", number[]> = { atBank: [], blank: [], elsewhere: [] };
    const atBank = await chrome.tabs.query({ url: this.#login.sites.map((site) => patternOf(site, "https")) });
    for (const tabId of ids) {
      const frame = await chrome.webNavigation.getFrame({ tabId, frameId: 0 }).catch(() => null);
      if (atBank.some(({ id }) => id === tabId)) sorted.atBank.push(tabId);
      else if (frame) sorted[frame.url === "about:blank" ? "blank" : "elsewhere"].push(tabId);
    }
    return sorted;
  }

  async #adopt(id: number): Promise<void> {
    this.#earlier.delete(id);
    this.#tabs.add(id);
    await chrome.storage.session.set({ [BANK_TABS]: [...this.#tabs, ...this.#earlier] });
  }

  /** The tab and its cookies stay, since they are the borrower's own. */
  forget(): void {
    this.#tell = () => {};
  }

  #watch(sites: string[], bodies: BodyFilter[]): void {
    const { webRequest, webNavigation, tabs } = chrome;
    const filter = { urls: sites.map((site) => patternOf(site)), types: Object.keys(KINDS) as Type[] };
    // Chromium shows cookies only with extraHeaders, which Firefox doesn't know.
    const extra = "EXTRA_HEADERS" in webRequest.OnSendHeadersOptions ? (["extraHeaders"] as const) : [];
    webRequest.onBeforeRequest.addListener(
      (it) => void this.#report(it, (request) => ({ type: "request_begun", request, body: bodyOf(it, bodies) })),
      filter,
      ["requestBody"],
    );
    webRequest.onSendHeaders.addListener(
      (it) => this.#report(it, (request) => ({ type: "request_sent", request, headers: headersOf(it) })),
      filter,
      ["requestHeaders", ...extra],
    );
    webRequest.onResponseStarted.addListener(
      (it) => this.#report(it, (request) => ({ type: "answered", request, status: it.statusCode })),
      filter,
    );
    webRequest.onBeforeRedirect.addListener(
      (it) => this.#report(it, (request) => ({ type: "redirected", request, to: it.redirectUrl })),
      filter,
    );
    // A tab's own `openerTabId` won't do: Chromium sets it for Ctrl+T too, and Firefox not for a pop-up window.
    webNavigation.onCreatedNavigationTarget.addListener(({ tabId, sourceTabId }) => {
      if (this.#tabs.has(sourceTabId)) void this.#adopt(tabId);
    });
    webNavigation.onBeforeNavigate.addListener(({ tabId, frameId, url }) => {
      if (frameId === 0 && this.#tabs.has(tabId)) this.#tell({ type: "navigating", window: tabId, url });
    });
    tabs.onRemoved.addListener((id) => {
      if (this.#tabs.delete(id) && this.#tabs.size === 0) this.#tell({ type: "bank_closed" });
    });
  }

  /** Tells of a request only if one of the bank's tabs or a service worker made it. */
  #report(details: Details, event: (request: BankRequest) => FlowEvent): void {
    const { requestId: id, tabId, type, method, url } = details;
    const window = tabId === chrome.tabs.TAB_ID_NONE ? undefined : tabId;
    if (type === "main_frame" && this.#earlier.has(tabId)) void this.#adopt(tabId);
    if (window !== undefined && !this.#tabs.has(window) && !this.#earlier.has(window)) return;
    const named = details.initiator ?? details.originUrl;
    const byHost = `${named}/`.startsWith(chrome.runtime.getURL(""));
    const initiator = byHost ? undefined : named;
    this.#tell(event({ id, window, kind: KINDS[type as Type], method, url, initiator, byHost }));
  }
}

function headersOf({ requestHeaders = [] }: chrome.webRequest.OnSendHeadersDetails): [string, string][] {
  return requestHeaders.map(({ name, value = "" }) => [name, value]);
}

/** Browsers hand over a form already parsed. */
function bodyOf({ method, url, requestBody }: chrome.webRequest.OnBeforeRequestDetails, filters: BodyFilter[]) {
  if (!requestBody || !filters.some((it) => it.method === method && new RegExp(it.pattern).test(url))) return undefined;
  const fields = Object.entries(requestBody.formData ?? {}).flatMap(([name, values]) =>
    values.map((text) => [name, text as string]),
  );
  const chunks = requestBody.raw?.map(({ bytes }) => new TextDecoder().decode(bytes));
  return chunks?.join("") ?? new URLSearchParams(fields).toString();
}
