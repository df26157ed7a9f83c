// All that a proof shows. The lender's page and the borrower's preview both use this, so they agree.

import type { Header, Piece, ResponseView, SessionView, Verified } from "blindnotary";

import { type Child, h, notice } from "./dom.js";
import { alsoShown, provedValues } from "./fields.js";
import { foreign, gap, pieces } from "./text.js";

/** With `isOpen`, each page's text is in view from the start. */
export function report(view: Verified, { isOpen = false } = {}): HTMLElement {
  const values = provedValues(view).map(([label, value]) => h("div", "field", h("dt", {}, label), h("dd", {}, value)));
  const { sessions = [view] } = view;
  const oldest = sessions.reduce((a, b) => (a.time_ms <= b.time_ms ? a : b));
  const servers = [...new Set(sessions.map(({ server }) => server))];
  const versions = [...new Set(sessions.flatMap(({ tls }) => tls?.version ?? []))];
  const chosen = Object.entries(view.chosen).map(([name, place]) => `${name}: ${place}`);
  const beside = Object.entries(view.beside ?? {}).map(([name, texts]) =>
    fact(h("span", {}, "Beside “", foreign(view.labels[name]!), "”"), foreign(texts.join("\n"))),
  );
  const changes = (view.changes ?? []).map(({ sentence }) => sentence);
  return h(
    "div",
    "report",
    ...sessions.map(caution),
    view.cautions.length > 0 && notice("warn", "Weaker than usual", ...view.cautions),
    values.length > 0 && h("dl", "fields", ...values),
    h(
      "dl",
      "facts",
      ...beside,
      fact("Bank", h("strong", {}, foreign(servers.join(", ")))),
      fact("Made", h("time", { dateTime: oldest.time }, age(oldest.time_ms)), h("span", "quiet", time(oldest.time_ms))),
      fact("Reference", view.bind === null ? h("span", "quiet", "None: anyone could present it") : foreign(view.bind)),
      !!view.template?.title && fact("Template", foreign(view.template.title)),
      view.also_shown.length > 0 && fact("Also shown", alsoShown(view.also_shown)),
      changes.length > 0 && fact("Changes of the page", foreign(changes.join("\n"))),
      chosen.length > 0 && fact("Chosen by the borrower", foreign(chosen.join("\n"))),
      versions.length > 0 && fact("Connection", versions.join(", ")),
    ),
    ...sessions.map((session) => exchange(session, isOpen)),
  );
}

function caution({ status }: SessionView): Child {
  if (status === 206) return notice("warn", "Only a part of the page", "It may begin or end anywhere.");
  const failed = status < 200 || status > 299;
  return (
    failed && notice("warn", `The bank answered with status ${status}`, "This is an error or a redirect, not the page.")
  );
}

function exchange(session: SessionView, open: boolean): HTMLElement {
  const { request, response, certificate } = session;
  const sent = [...requestLine(session), ...headers(request.headers), { text: "\n" }, ...request.body];
  const facts = h(
    "dl",
    "facts",
    fact("Status", String(session.status)),
    certificate && fact("Certificate", foreign(certificate.names.join(", ")), h("code", "quiet", certificate.key)),
    session.notary !== null &&
      fact("Notary", foreign(session.notary), h("span", "quiet", `log entry ${session.log_index}`)),
    fact("Session", h("code", {}, session.session)),
  );
  return h(
    "details",
    { open, className: "exchange" },
    h("summary", {}, "The page at ", h("code", {}, foreign(session.server), pieces(withGaps(request.target)))),
    response.body.length > 0 && text("The page", response.body),
    text("The response's headers", head(response)),
    text("The request", sent),
    facts,
    h("p", "legend", gap(12), " marks 12 bytes that aren't in the proof."),
  );
}

function fact(name: Child, ...value: Child[]): HTMLElement {
  return h("div", {}, h("dt", {}, name), h("dd", {}, ...value));
}

function text(title: string, content: Piece[]): HTMLElement {
  const hidden = content.reduce((sum, piece) => sum + ("hidden" in piece ? piece.hidden : 0), 0);
  const note = hidden > 0 ? `${hidden.toLocaleString("en")} bytes hidden` : "nothing hidden";
  const heading = h("h3", {}, title, h("span", "quiet", note));
  return h("section", {}, heading, h("pre", { tabIndex: 0 }, pieces(content)));
}

/** A target or a status line. The verifier escapes a server's own brackets, so these can only be its mark for a gap. */
function withGaps(line: string): Piece[] {
  const parts = line.split(/⟦(\d+) hidden⟧/);
  return parts.map((part, index) => (index % 2 === 1 ? { hidden: Number(part) } : { text: part }));
}

function requestLine({ request }: SessionView): Piece[] {
  return withGaps(`${request.method} ${request.target}\n`);
}

function headers(all: Header[]): Piece[] {
  return all.flatMap(({ name, value }) => [{ text: `${name}: ` }, ...value, { text: "\n" }]);
}

function head(response: ResponseView): Piece[] {
  const after = (title: string, rest: Piece[]) => (rest.length > 0 ? [{ text: `\n${title}\n` }, ...rest] : []);
  const extensions = (response.chunk_extensions ?? []).flatMap((line) => [...line, { text: "\n" }]);
  return [
    ...(response.interim ?? []).flatMap((earlier) => [...head(earlier), { text: "\n" }]),
    ...withGaps(`${response.status_line}\n`),
    ...headers(response.headers),
    ...after("(chunk extensions)", extensions),
    ...after("(trailers)", headers(response.trailers)),
  ];
}

function time(ms: number): string {
  return new Date(ms).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
}

function age(ms: number): string {
  const minutes = Math.trunc((ms - Date.now()) / 60_000);
  const format = new Intl.RelativeTimeFormat("en");
  if (minutes === 0) return "Just now";
  if (Math.abs(minutes) < 120) return format.format(minutes, "minute");
  if (Math.abs(minutes) < 48 * 60) return format.format(Math.trunc(minutes / 60), "hour");
  return format.format(Math.trunc(minutes / (24 * 60)), "day");
}
