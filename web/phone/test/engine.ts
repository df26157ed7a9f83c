// What a phone's system gives a WebView module, on an engine that runs here.

export const SIZE = { width: 390, height: 780 };

/** A page to load, or a page's text with its address. `script` runs first in each page of the top frame. */
export interface Source {
  uri?: string;
  html?: string;
  baseUrl?: string;
  script?: string;
}

export interface ViewEvent {
  name: "onMessage" | "onLoadStart" | "onLoad" | "onRenderProcessGone";
  url: string;
  data?: string;
}

export interface View {
  evaluate(script: string): Promise<unknown>;
  screenshot(path: string): Promise<unknown>;
  remove(): Promise<unknown>;
}

export interface Cookie {
  name: string;
  value: string;
  domain: string;
  path: string;
  secure: boolean;
  httpOnly: boolean;
}

export interface Engine {
  open(source: Source, hear: (event: ViewEvent) => void): Promise<View>;
  cookies(url: string): Promise<Cookie[]>;
  setCookie(cookie: Cookie): Promise<unknown>;
  clearCookies(): Promise<unknown>;
  /** A WebView's `clearCache(true)`. On iOS that also deletes every origin's web storage and databases. */
  clearCache(): Promise<unknown>;
  /** AndroidX's `WebStorageCompat.deleteBrowsingData`. Resolves with whether the WebView has that. */
  deleteBrowsingData?(): Promise<boolean>;
  stop(): Promise<unknown>;
}
