// Turns what one load of the bank's WebView says into the flow's events, and drops what others say.

import type { BankRequest, FlowEvent } from "blindnotary/host";

import { originOf, type Report, siteAmong, type Watching } from "./messages";

/** In characters. The flow keeps no more of one request. */
const MAX_MESSAGE = 300 << 10;
/** How many unanswered requests are remembered. */
const MAX_OPEN = 100;
const FORM = "form";

export class Reports {
  readonly #open = new Map<string, BankRequest>();
  /** Whether the window has set out for another site since the bank's last page. */
  #hasStrayed = false;
  /** Resolves once the flow has been told of all reports so far. */
  told: Promise<void> = Promise.resolve();
  /** Whether a page of the bank's has come. */
  hasArrived = false;

  constructor(
    readonly watching: Watching,
    private readonly cookieHeader: (url: string) => Promise<string>,
    private readonly tell: (event: FlowEvent) => void,
    private readonly onFrame: (url: string) => void,
  ) {}

  /** The WebView itself says that its top frame is going to `url`. */
  navigating(url: string): void {
    this.#hasStrayed ||= !this.#siteOf(url);
  }

  /** `sender` is the WebView's word for where the message came from. On Android, any frame can send one. */
  hear(text: string, sender: string): void {
    const report = this.#siteOf(sender) && read(text, this.watching.secret);
    if (report) this.#take(report, originOf(sender)!);
  }

  /** Events keep their order, though several requests' cookies are read at once. */
  #tellInTurn(event: FlowEvent | Promise<FlowEvent>): void {
    const failed = (error: unknown): FlowEvent => ({ type: "failed", message: String(error) });
    const settled = Promise.resolve(event).catch(failed);
    this.told = this.told.then(async () => this.tell(await settled)).catch((error) => this.tell(failed(error)));
  }

  #take(report: Report, origin: string): void {
    if (report.type === "framed") return this.onFrame(report.url);
    if (report.type === "answered") return this.#answer(report.id, report.status);
    if (report.type === "sent") {
      const { id, isForm, method, url, headers, body } = report;
      this.#hasStrayed ||= isForm && !this.#siteOf(url);
      if (!this.#siteOf(url)) return;
      // Which cookies went to another site can't be known, so none is taken to have.
      const hasCookies = report.hasCookies && this.#siteOf(url) === this.#siteOf(origin);
      const made = isForm ? ({ id: FORM, kind: "page" } as const) : ({ id, kind: "script" } as const);
      return this.#send({ ...made, window: 1, method, url, initiator: origin }, headers, hasCookies, body);
    }
    if (originOf(report.url) !== origin) return;
    // A frame may have sent the window here.
    this.onFrame(report.referrer);
    // Another site's link or redirect mustn't choose a value. Without an initiator, only the login page counts.
    const initiator = !this.#hasStrayed && this.#siteOf(report.referrer) ? origin : undefined;
    this.#hasStrayed = false;
    this.hasArrived = true;
    this.#send(
      { id: `page ${Math.random()}`, window: 1, kind: "page", method: "GET", url: report.url, initiator },
      report.headers,
      true,
    );
    // The last page's scripts will get no answers now.
    for (const { id, kind } of [...this.#open.values()]) this.#answer(id, kind === "page" ? report.status : 599);
  }

  #send(request: BankRequest, given: [string, string][], hasCookies: boolean, body?: string): void {
    this.#open.set(request.id, request);
    if (this.#open.size > MAX_OPEN) this.#answer([...this.#open.keys()][0]!, 599);
    this.#tellInTurn({ type: "request_begun", request, body });
    this.#tellInTurn(this.#sent(request, given, hasCookies));
  }

  async #sent(request: BankRequest, given: [string, string][], hasCookies: boolean): Promise<FlowEvent> {
    const headers = given.filter(([name]) => name.toLowerCase() !== "cookie");
    const cookies = hasCookies && (await this.cookieHeader(request.url));
    if (cookies) headers.push(["Cookie", cookies]);
    return { type: "request_sent", request, headers };
  }

  #answer(id: string, status: number): void {
    const request = this.#open.get(id);
    this.#open.delete(id);
    if (request) this.#tellInTurn({ type: "answered", request, status });
  }

  #siteOf(url: string): string | undefined {
    return siteAmong(this.watching.sites, url);
  }
}

/** A well-formed report that has the secret. */
function read(text: string, secret: string): Report | undefined {
  if (text.length > MAX_MESSAGE) return undefined;
  let it: Record<string, unknown>;
  try {
    it = Object(JSON.parse(text)) as typeof it;
  } catch {
    return undefined;
  }
  const areTexts = (values: unknown[]) => values.every((value) => typeof value === "string");
  const isHeader = (pair: unknown) => Array.isArray(pair) && pair.length === 2 && areTexts(pair);
  const hasHeaders = Array.isArray(it.headers) && it.headers.every(isHeader);
  const hasStatus = typeof it.status === "number" && /^\d{1,3}$/.test(String(it.status));
  const isWhole =
    (it.type === "arrived" && hasHeaders && hasStatus && areTexts([it.url, it.referrer])) ||
    (it.type === "sent" && hasHeaders && areTexts([it.id, it.method, it.url, it.body ?? ""])) ||
    (it.type === "framed" && areTexts([it.url])) ||
    (it.type === "answered" && hasStatus && areTexts([it.id]));
  return isWhole && it.secret === secret ? (it as unknown as Report) : undefined;
}
