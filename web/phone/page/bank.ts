// Runs in the top frame of the bank's pages, and reports their requests, which a WebView doesn't show to its app.

import { type Report, siteAmong, type Watching } from "../src/messages";
import { post } from "./bridge";

declare const given: Watching;

/** Longer bodies can't be proved. */
const MAX_BODY = 16 << 10;
const INSTALLED = Symbol.for("blindnotary");
const agent: [string, string] = ["User-Agent", navigator.userAgent];

function report(message: Report): void {
  post({ ...message, secret: given.secret });
}

/** Reports a request, and returns what reports its answer. Nothing that goes wrong here may break the page. */
function watch(describe: () => Request, isForm = false): (status: number) => void {
  const id = String(Math.random());
  async function send(): Promise<void> {
    const request = describe();
    const { method, url, credentials } = request;
    const isOwn = new URL(url).origin === location.origin;
    const hasCookies = credentials === "include" || (credentials === "same-origin" && isOwn);
    // Any other body may hold the password.
    const isWanted = given.bodies.some((it) => it.method === method && new RegExp(it.pattern).test(url));
    const text = isWanted ? await request.text() : undefined;
    const body = text !== undefined && text.length <= MAX_BODY ? text : undefined;
    const headers = siteAmong(given.sites, url) ? [...request.headers, agent] : [];
    report({ type: "sent", id, isForm, hasCookies, method, url, headers, body });
  }
  const sent = send().catch(() => {});
  return (status) => void sent.then(() => report({ type: "answered", id, status }));
}

function watchFetch(): void {
  const original = window.fetch.bind(window);
  window.fetch = async (input, options) => {
    // A stream can be read only once.
    const described = options?.body instanceof ReadableStream ? { ...options, body: null } : options;
    const answer = watch(() => new Request(input instanceof Request ? input.clone() : input, described));
    const response = await original(input, options).catch((error: unknown) => {
      answer(599);
      throw error;
    });
    answer(response.redirected ? 302 : response.status);
    return response;
  };
}

function watchXhr(): void {
  window.XMLHttpRequest = class extends XMLHttpRequest {
    #target = { method: "GET", url: "" };
    #headers: [string, string][] = [];

    override open(
      method: string,
      url: string | URL,
      isAsync = true,
      user?: string | null,
      password?: string | null,
    ): void {
      super.open(method, url, isAsync, user, password);
      this.#target = { method, url: String(url) };
      this.#headers = [];
    }

    override setRequestHeader(name: string, value: string): void {
      super.setRequestHeader(name, value);
      this.#headers.push([name, value]);
    }

    override send(body?: XMLHttpRequestBodyInit | null): void {
      const { method, url } = this.#target;
      const credentials = this.withCredentials ? "include" : "same-origin";
      const sent = /^(GET|HEAD)$/i.test(method) ? null : body;
      const answer = watch(() => new Request(url, { method, headers: this.#headers, credentials, body: sent }));
      const address = new URL(url, document.baseURI).href.split("#")[0];
      const status = () => (this.responseURL === address ? this.status : 302);
      this.addEventListener("loadend", () => answer(this.status === 0 ? 599 : status()), { once: true });
      super.send(body);
    }
  };
}

function watchForms(): void {
  addEventListener("submit", ({ target, submitter, defaultPrevented }) => {
    const form = target as HTMLFormElement;
    const setting = (name: string) => submitter?.getAttribute(`form${name}`) ?? form.getAttribute(name) ?? "";
    if (defaultPrevented || setting("method").toUpperCase() !== "POST") return;
    const fields = new FormData(form, submitter);
    const isMultipart = setting("enctype") === "multipart/form-data";
    const body = isMultipart ? fields : new URLSearchParams([...fields] as string[][]);
    watch(() => new Request(setting("action"), { method: "POST", body, credentials: "include" }), true);
  });
}

/** A frame may store the login under its own origin, and Android doesn't tell an app of frames. */
function watchFrames(): void {
  const known = new Set([location.origin]);
  function note(url: string): void {
    if (!known.has(url)) report({ type: "framed", url });
    known.add(url);
  }
  // A message also gives away a frame that was redirected, or that lies within another.
  addEventListener("message", ({ origin }) => note(origin), true);
  new PerformanceObserver((loads) => {
    for (const { initiatorType, name } of loads.getEntries() as PerformanceResourceTiming[]) {
      if (initiatorType.endsWith("frame")) note(new URL(name).origin);
    }
  }).observe({ type: "resource", buffered: true });
}

if (siteAmong(given.sites, location.href) && !(INSTALLED in window)) {
  Object.defineProperty(window, INSTALLED, {});
  watchFetch();
  watchXhr();
  watchForms();
  watchFrames();
  const [load] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  // WebKit doesn't tell a page its status. The flow takes no link's 200 for a login.
  const status = load?.responseStatus || 200;
  report({ type: "arrived", url: location.href, referrer: document.referrer, status, headers: [agent] });
}
