// The bank's tab, and the requests that the bank's own pages make. Nothing here runs before consent.

import type { SeenRequest, Template, TemplateRequest } from "blindnotary";

import { cookieHeader, siteOf } from "./cookies.js";
import { patternOf, sitesOf } from "./access.js";
import { raise } from "./tabs.js";

export interface Sighting extends SeenRequest {
  /** When it was sent, by `performance.now()`. */
  at: number;
  /** Whether a script made it, rather than a navigation. */
  byScript: boolean;
  /** Whether it has the method and the path of one of the template's requests. */
  isWanted: boolean;
  /** Absent until the bank answers. */
  status?: number;
}

/** A busy page makes many requests, and the latest carry the live login. */
const KEPT = 40;
/** No request that can be proved is longer. */
const MAX_BODY = 16384;
/** How long ago the bank's page may have made a request that isn't a GET. */
const JUST_MS = 60_000;
/** Without a method a request matches none of the template's, and gives only its headers. */
const HEADERS_ONLY = { method: "", body: undefined, isWanted: false };
/**
 * The paths to which banks' scripts post a password or a code. A wrong guess here costs only time, while taking
 * every POST for a login would spend a proof's few early handshakes on analytics.
 */
const LOGIN_PATH = /log-?[io]n|sign-?[io]n|auth|session|token|passw|credential|challenge|verif|otp|[2m]fa/i;

type Details = Omit<chrome.webRequest.WebRequestDetails, "documentLifecycle" | "frameType"> & { originUrl?: string };

export class Bank {
  readonly #login: URL;
  readonly #sites: string[];
  /** The tab that was opened for the login, and those that it opened. */
  readonly #tabs = new Set<number>();
  /** For each tab, where its navigation began, or where the bank has redirected it since. */
  readonly #destinations = new Map<number, string>();
  readonly #sightings = new Map<string, Sighting>();
  #change = Promise.withResolvers<void>();
  /** Counts the answers after which a cookie that looks the same may have become a login. */
  steps = 0;
  /** Counts the times that the bank's page has seemed to submit a login. */
  submissions = 0;
  /** Is called when the bank's page seems to submit a login. */
  onSubmit: (() => void) | undefined;

  constructor(readonly template: Template) {
    this.#login = new URL(template.login!);
    this.#sites = sitesOf(template);
    const { webRequest, webNavigation, tabs } = chrome;
    const filter: chrome.webRequest.RequestFilter = {
      urls: this.#sites.map(patternOf),
      types: ["main_frame", "sub_frame", "xmlhttprequest"],
    };
    // Chromium shows cookies only with extraHeaders, which Firefox doesn't know.
    const extra = "EXTRA_HEADERS" in webRequest.OnSendHeadersOptions ? (["extraHeaders"] as const) : [];
    webRequest.onBeforeRequest.addListener((details) => void this.#begun(details), filter, ["requestBody"]);
    webRequest.onSendHeaders.addListener((details) => this.#sent(details), filter, ["requestHeaders", ...extra]);
    webRequest.onResponseStarted.addListener((details) => this.#answered(details), filter);
    webRequest.onBeforeRedirect.addListener((details) => this.#redirected(details), filter);
    // A tab's own `openerTabId` won't do: Chromium sets it for Ctrl+T too, and Firefox not for a pop-up window.
    webNavigation.onCreatedNavigationTarget.addListener(({ tabId, sourceTabId }) => {
      if (this.#tabs.has(sourceTabId)) this.#tabs.add(tabId);
    });
    webNavigation.onBeforeNavigate.addListener(({ tabId, frameId, url }) => {
      if (frameId === 0 && this.#tabs.has(tabId)) this.#destinations.set(tabId, url);
    });
    tabs.onRemoved.addListener((id) => this.#tabs.delete(id) && this.#changed());
  }

  get isOpen(): boolean {
    return this.#tabs.size > 0;
  }

  /** Resolves when the bank has answered a request, or one of its tabs has closed. */
  get change(): Promise<void> {
    return this.#change.promise;
  }

  /** Forgets what was seen, and goes to the login page. */
  async open(): Promise<void> {
    this.#sightings.clear();
    // A tab that has gone on to another site may hold the borrower's own work by now.
    const tabs = await Promise.all([...this.#tabs].map((id) => chrome.tabs.get(id).catch(() => undefined)));
    const open = tabs.find((tab) => this.#isAtBank(tab?.url))?.id;
    if (open === undefined) this.#tabs.clear();
    // The tab's id is known before its first request is made.
    const id = (await raise(open)) ? open! : (await chrome.tabs.create({ url: "about:blank" })).id!;
    this.#tabs.add(id);
    await chrome.tabs.update(id, { url: this.#login.href });
  }

  async show(): Promise<void> {
    if (!(await raise([...this.#tabs].at(-1)))) await this.open();
  }

  /**
   * What the bank's pages have sent, oldest first. Those that the bank turned away are left out. The library sends a
   * request that isn't a GET only if it is among these, so such a one counts only while it has just been answered.
   */
  sightings(): Sighting[] {
    const isCurrent = ({ method, status, at }: Sighting) =>
      method === "GET" || (status !== undefined && performance.now() - at < JUST_MS);
    return [...this.#sightings.values()]
      .filter(({ headers, status = 0 }) => headers.length > 0 && status < 400)
      .map((sighting) => (isCurrent(sighting) ? sighting : { ...sighting, ...HEADERS_ONLY }));
  }

  /**
   * Makes the requests that carried one of these values match none of the template's, and says whether any did.
   * Their headers still count, since the page that renews a cookie is asked for with the old one.
   */
  retire(values: string[]): boolean {
    const stale = [...this.#sightings.values()].filter(
      ({ isWanted, headers }) => isWanted && headers.some(([, text]) => values.some((value) => text.includes(value))),
    );
    for (const sighting of stale) Object.assign(sighting, HEADERS_ONLY);
    return stale.length > 0;
  }

  /** The cookies that the browser holds now for each of the template's requests. */
  cookies(): Promise<SeenRequest[]> {
    return Promise.all(
      this.template.requests.map(async ({ url }) => {
        const fixed = url.replace(/\{\{.*/, "");
        // Without a method it matches no request, and gives only its cookies.
        return { method: "", url: fixed, headers: [["Cookie", await cookieHeader(fixed, this.#login)]] };
      }),
    );
  }

  /** Another site's page can send the bank a request too, with values of its own choosing. */
  #isBanks({ tabId, url, type, method, initiator, originUrl }: Details): boolean {
    const isOurs = this.#tabs.has(tabId);
    const named = initiator ?? originUrl;
    // The borrower typed the address, or this extension opened it.
    const isByNoPage = named === undefined || `${named}/`.startsWith(chrome.runtime.getURL(""));
    if (type === "main_frame" && method === "GET" && isByNoPage) {
      // That is still so after another site's redirect, which may be unseen.
      const expected = [this.#login.href, this.#destinations.get(tabId)];
      return isOurs && expected.some((it) => it?.split("#")[0] === url.split("#")[0]);
    }
    const isWorker = tabId === chrome.tabs.TAB_ID_NONE;
    return (isOurs || isWorker) && this.#isAtBank(named);
  }

  #isAtBank(address = ""): boolean {
    const url = URL.parse(address);
    return url?.protocol === "https:" && this.#sites.includes(siteOf(url.hostname));
  }

  #redirected(details: chrome.webRequest.OnBeforeRedirectDetails): void {
    if (details.type === "main_frame" && this.#isBanks(details))
      this.#destinations.set(details.tabId, details.redirectUrl);
  }

  #begun(details: chrome.webRequest.OnBeforeRequestDetails): void {
    const { requestId, method, url, type, requestBody } = details;
    const { origin, pathname } = new URL(url);
    const maySubmit = method === "POST" && (type !== "xmlhttprequest" || LOGIN_PATH.test(pathname));
    if (maySubmit && this.#isBanks(details)) {
      this.submissions++;
      this.onSubmit?.();
    }
    const here = this.template.requests.filter((request) => originOf(request) === origin);
    this.#sightings.delete(requestId);
    if (here.length === 0 || method === "OPTIONS" || !this.#isBanks(details)) return;
    // Any other body is dropped at once: one of them holds the password.
    const isWanted = here.some((request) => request.method === method && pathOf(request).test(url));
    const body = isWanted && requestBody ? textOf(requestBody) : undefined;
    const byScript = type === "xmlhttprequest";
    this.#sightings.set(requestId, { method, url, body, headers: [], at: performance.now(), byScript, isWanted });
    if (this.#sightings.size <= KEPT) return;
    const entries = [...this.#sightings];
    this.#sightings.delete((entries.find(([, other]) => !other.isWanted) ?? entries[0]!)[0]);
  }

  #sent(details: chrome.webRequest.OnSendHeadersDetails): void {
    const headers = (details.requestHeaders ?? []).map(pair);
    if (isByStranger(details, headers)) this.#sightings.delete(details.requestId);
    this.#sightings.get(details.requestId)?.headers.push(...headers);
  }

  #answered(details: chrome.webRequest.OnResponseStartedDetails): void {
    const sighting = this.#sightings.get(details.requestId);
    if (sighting) sighting.status = details.statusCode;
    // A login at another site ends with that site sending the tab back.
    const isArrival = details.type === "main_frame" && this.#tabs.has(details.tabId);
    if (!(isArrival || this.#isBanks(details)) || details.method === "OPTIONS") return;
    if (details.type !== "xmlhttprequest" || details.method !== "GET") this.steps++;
    this.#changed();
  }

  #changed(): void {
    this.#change.resolve();
    this.#change = Promise.withResolvers();
  }
}

/**
 * The initiator stays the same when another site redirects a request, and Firefox names none for a sandboxed
 * document. Only Sec-Fetch-Site then tells, by saying `cross-site` where the initiator doesn't explain that.
 */
function isByStranger({ url, initiator, originUrl }: Details, headers: [string, string][]): boolean {
  const maker = URL.parse(initiator ?? originUrl ?? "");
  const isExplained = maker !== null && siteOf(maker.hostname) !== siteOf(new URL(url).hostname);
  return !isExplained && headers.some(([name, value]) => /^sec-fetch-site$/i.test(name) && value === "cross-site");
}

function originOf({ url }: Pick<TemplateRequest, "url">): string {
  return new URL(url).origin;
}

/** Matches the addresses that have the request's path, with anything in its holes. */
function pathOf({ url }: TemplateRequest): RegExp {
  const path = url.replace(/^https:\/\/[^/]*|\?.*/g, "") || "/";
  const parts = path.split(/\{\{.*?\}\}/).map((part) => part.replace(/[^\w/]/g, "\\$&"));
  return new RegExp(`^https://[^/]*${parts.join("[^/?]*")}(\\?|$)`);
}

function pair({ name, value = "" }: chrome.webRequest.HttpHeader): [string, string] {
  return [name, value];
}

/** Browsers hand over a form already parsed. */
function textOf({ raw, formData }: NonNullable<chrome.webRequest.OnBeforeRequestDetails["requestBody"]>) {
  const fields = Object.entries(formData ?? {}).flatMap(([name, values]) =>
    values.map((text) => [name, text as string]),
  );
  const chunks = raw?.map(({ bytes }) => new TextDecoder().decode(bytes));
  const text = chunks?.join("") ?? new URLSearchParams(fields).toString();
  return text.length <= MAX_BODY ? text : undefined;
}
