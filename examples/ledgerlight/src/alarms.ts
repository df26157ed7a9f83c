// The officer's table of all banks' shares, and the alarms for a pager.

import { Hono } from "hono";
import { html } from "hono/html";

import { type Html, page } from "./pages.js";
import type { Bank, Site } from "./settings.js";
import { type Counts, type Kind, KINDS, shareOf, type Shares, sharesOf, type Shift } from "./shares.js";
import type { Application, Store } from "./store.js";

const LABELS: Record<Kind, string> = {
  valid: "Valid",
  changed: "Changed",
  failed: "Failed",
  silent: "Silent",
};

type Row = Pick<Bank, "title" | "file"> & Shares;
export type Alarm = Shift & { file: string; text: string };

/** Banks with an alarm come first, and then the busiest. */
function rowsOf({ banks }: Site, store: Store): Row[] {
  const own = new Map(banks.map(({ template }) => [template, [] as Application[]]));
  for (const application of store.all()) own.get(application.template)?.push(application);
  const rows = banks.map(({ title, file, template }) => ({
    title,
    file,
    ...sharesOf(own.get(template)!, store.now()),
  }));
  return rows.sort((a, b) => b.shifts.length - a.shifts.length || b.day.all - a.day.all);
}

function percent(share: number): string {
  return `${Math.round(100 * share)}%`;
}

function alarmsIn({ title, file, shifts }: Row): Alarm[] {
  return shifts.map((shift) => {
    const { kind, span, share, usual } = shift;
    const rise = `${percent(share)} of attempts in the last ${span}, up from ${percent(usual)}`;
    return { ...shift, file, text: `${title}: "${LABELS[kind]}" is ${rise}.` };
  });
}

export function alarmsOf(site: Site, store: Store): Alarm[] {
  return rowsOf(site, store).flatMap(alarmsIn);
}

export function alarmCard({ text }: Alarm): Html {
  return html`<p class="card bad" role="alert"><b>${text}</b></p>`;
}

function line(span: string, counts: Counts): Html {
  const cells = KINDS.map((kind) => html`<td>${counts.all > 0 && percent(shareOf(kind, counts))}</td>`);
  return html`<tr>
    <th scope="row">${span}</th>
    ${cells}
    <td>${counts.all}</td>
  </tr>`;
}

function bankCard(row: Row): Html {
  return html`<article class="card shares">
    <b>${row.title}</b>
    <table>
      <tr>
        <td></td>
        ${KINDS.map((kind) => html`<th>${LABELS[kind]}</th>`)}
        <th>Total</th>
      </tr>
      ${line("Last hour", row.hour)} ${line("Last day", row.day)} ${line("Week before", row.week)}
    </table>
    <small>${row.file}</small>
  </article>`;
}

/** These go behind the officer's login. */
export function alarmRoutes(site: Site, store: Store): Hono {
  const app = new Hono();
  app.get("/shares", (c) => {
    const rows = rowsOf(site, store);
    const body = html`${rows.flatMap(alarmsIn).map(alarmCard)}
      <h1>Attempts at each bank</h1>
      <p>"Changed" is a proof of a changed page. "Failed" was reported by the borrower, and "Silent" sent nothing.</p>
      ${rows.map(bankCard)}`;
    return c.html(page("Attempts at each bank", body));
  });
  // Any uptime monitor can page on the status.
  app.get("/alarms", (c) => {
    const alarms = alarmsOf(site, store);
    return c.json({ alarms }, alarms.length > 0 ? 503 : 200, { "Cache-Control": "no-store" });
  });
  return app;
}
