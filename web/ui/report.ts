// All that a proof shows. The lender's page and the borrower's preview both use this, so they agree.

import type { Header, Piece, ResponseView, Verified } from "blindnotary";

import { type Child, h, notice } from "./dom.js";
import { foreign, gap, pieces } from "./text.js";

export function report(view: Verified): HTMLElement {
  const failed = view.status < 200 || view.status > 299;
  return h(
    "div",
    "report",
    failed &&
      notice("warn", `The server answered with status ${view.status}`, "This is an error or a redirect, not the page."),
    view.status === 206 &&
      notice("warn", "Only a part of the page", "The request asked for a range, which may begin or end anywhere."),
    fields(view),
    h(
      "dl",
      "facts",
      fact("Server", h("strong", { id: "server" }, foreign(view.server))),
      fact("Time", h("time", { dateTime: view.time }, time(view.time_ms)), h("span", "quiet", ` ${age(view.time_ms)}`)),
      fact(
        "Bound to",
        view.bind === null ? h("span", "quiet", "Nothing: anyone could present it") : foreign(view.bind),
      ),
      fact("Request", h("code", {}, pieces(requestLine(view)))),
      fact("Status", String(view.status)),
      view.notary !== null && fact("Notary", foreign(view.notary), h("span", "quiet", ` log entry ${view.log_index}`)),
    ),
    section("The page", true, view.response.body),
    section("The response's headers", false, head(view.response)),
    section("The request", false, [
      ...requestLine(view),
      { text: "\n" },
      ...headers(view.request.headers),
      { text: "\n" },
      ...view.request.body,
    ]),
    h("p", "legend", gap(12), " marks 12 bytes that aren't in the proof. Session ", h("code", {}, view.session)),
  );
}

function fields(view: Verified): Child {
  const row = (selector: string, ...value: Child[]) =>
    h("div", "field", h("dt", {}, foreign(selector)), h("dd", {}, ...value));
  const rows = [
    ...Object.entries(view.fields).map(([selector, text]) => row(selector, foreign(text))),
    ...Object.entries(view.at_least).map(([selector, amount]) =>
      row(selector, h("span", "bound", "at least "), foreign(amount)),
    ),
  ];
  return rows.length > 0 && h("dl", "fields", ...rows);
}

function fact(name: string, ...value: Child[]): HTMLElement {
  return h("div", {}, h("dt", {}, name), h("dd", {}, ...value));
}

function section(title: string, open: boolean, content: Piece[]): HTMLElement {
  const hidden = content.reduce((sum, piece) => sum + ("hidden" in piece ? piece.hidden : 0), 0);
  const note = hidden > 0 ? `${hidden.toLocaleString("en")} bytes hidden` : "nothing hidden";
  const summary = h("summary", {}, title, h("span", "quiet", note));
  return h("details", { open }, summary, h("pre", { tabIndex: 0 }, pieces(content)));
}

/** A target is ASCII, so these brackets can only be the verifier's mark for a hidden value. */
function requestLine({ request }: Verified): Piece[] {
  const parts = `${request.method} ${request.target}`.split(/⟦(\d+) hidden⟧/);
  return parts.map((part, index) => (index % 2 === 1 ? { hidden: Number(part) } : { text: part }));
}

function headers(all: Header[]): Piece[] {
  return all.flatMap(({ name, value }) => [{ text: `${name}: ` }, ...value, { text: "\n" }]);
}

function head(response: ResponseView): Piece[] {
  const after = (title: string, rest: Piece[]) => (rest.length > 0 ? [{ text: `\n${title}\n` }, ...rest] : []);
  const extensions = (response.chunk_extensions ?? []).flatMap((line) => [...line, { text: "\n" }]);
  return [
    ...(response.interim ?? []).flatMap((earlier) => [...head(earlier), { text: "\n" }]),
    { text: `${response.status_line}\n` },
    ...headers(response.headers),
    ...after("(chunk extensions)", extensions),
    ...after("(trailers)", headers(response.trailers)),
  ];
}

function time(ms: number): string {
  return new Date(ms).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "long" });
}

function age(ms: number): string {
  const minutes = Math.trunc((ms - Date.now()) / 60_000);
  const format = new Intl.RelativeTimeFormat("en");
  if (minutes === 0) return "just now";
  if (Math.abs(minutes) < 120) return format.format(minutes, "minute");
  if (Math.abs(minutes) < 48 * 60) return format.format(Math.trunc(minutes / 60), "hour");
  return format.format(Math.trunc(minutes / (24 * 60)), "day");
}
