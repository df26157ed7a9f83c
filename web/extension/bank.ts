// The bank's tab, and reports of its requests. Nothing here runs before consent.

import type { BankRequest, BodyFilter, FlowAction, FlowEvent } from "blindnotary/host";

import { patternOf } from "./access.js";
import { raise } from "./tabs.js";

type Details = Omit<chrome.webRequest.WebRequestDetails, "documentLifecycle" | "frameType"> & { originUrl?: string };

const KINDS = { main_frame: "page", sub_frame: "frame", xmlhttprequest: "script" } as const;
type Type = keyof typeof KINDS;

export class Bank {
  /** The tab that was opened for the login, and those that it opened. */
  readonly #tabs = new Set<number>();
  #tell: (event: FlowEvent) => void;
  #isWatching = false;

  constructor(tell: (event: FlowEvent) => void) {
    this.#tell = tell;
  }

  async open({ url, sites, bodies }: FlowAction & { type: "open_bank" }): Promise<void> {
    if (!this.#isWatching) this.#watch(sites, bodies);
    // A tab that has gone on to another site may hold the borrower's own work by now.
    const atBank = await chrome.tabs.query({ url: sites.map((site) => patternOf(site, "https")) });
    const open = [...this.#tabs].find((id) => atBank.some((tab) => tab.id === id));
    if (open === undefined) this.#tabs.clear();
    // The tab's id is known before its first request is made.
    const id = (await raise(open)) ? open! : (await chrome.tabs.create({ url: "about:blank" })).id!;
    this.#tabs.add(id);
    await chrome.tabs.update(id, { url });
    this.#tell({ type: "bank_opened" });
  }

  async show(): Promise<void> {
    await raise([...this.#tabs].at(-1));
  }

  /** The tab and its cookies stay, since they are the borrower's own. */
  forget(): void {
    this.#tell = () => {};
  }

  #watch(sites: string[], bodies: BodyFilter[]): void {
    this.#isWatching = true;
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
      if (this.#tabs.has(sourceTabId)) this.#tabs.add(tabId);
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
    if (window !== undefined && !this.#tabs.has(window)) return;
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
