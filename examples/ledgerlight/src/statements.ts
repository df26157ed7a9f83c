// The transactions and statements of one application, for the loan officer.

import type { Table, Verified } from "blindnotary";
import { html } from "hono/html";

import { foreign, type Html, page } from "./pages.js";
import type { Application } from "./store.js";

export interface Statements {
  tables: Table[];
  /** What qualifies them. */
  cautions?: string[];
  /** The documents that are no table's pages. */
  files: NonNullable<Verified["documents"]>;
}

export function statementsOf({ tables = [], documents = [], cautions }: Verified): Statements | undefined {
  const files = documents.filter((it) => tables.every(({ request_index }) => request_index !== it.request_index));
  return documents.length > 0 ? { tables, files, cautions } : undefined;
}

/** A row's cells, but for those that are `known` already. */
function named(cells: Table["rows"][number]["cells"], ...known: (string | null)[]): Html {
  const others = Object.entries(cells).filter(([, text]) => !known.includes(text));
  return html`<small>${foreign(others.map(([name, text]) => `${name}: ${text}`).join(", "))}</small>`;
}

/** A table that an earlier release stored has no `uncounted`. */
function tableCard({ label, summary, whole, account, money_in, money_out, rows, uncounted = [] }: Table): Html {
  return html`<article class="card ${whole ? "good" : "bad"}">
    <b>${foreign(label)}</b>
    <p>${summary}</p>
    <p>${account && html`Account ${foreign(account)}. `}${money_in} came in, and ${money_out} went out.</p>
    <table>
      <thead>
        <tr>
          <th>Date</th>
          <th>Description</th>
          <th>Amount</th>
          <th>Balance</th>
        </tr>
      </thead>
      <tbody>
        ${rows.map(
          ({ date, memo, amount, balance, cells }) =>
            html`<tr>
              <td>${date}</td>
              <td>${named(cells, date, memo, amount, balance)}<br />${foreign(memo)}</td>
              <td>${amount}</td>
              <td>${balance}</td>
            </tr>`,
        )}
      </tbody>
    </table>
    ${uncounted.map((cells) => html`<p>Not counted: ${named(cells)}</p>`)}
  </article>`;
}

export function statementsPage(
  { reference, applicant }: Application,
  { tables, files, cautions = [] }: Statements,
): Html {
  const link = ({ label, summary }: Statements["files"][number], index: number) =>
    html`<p><a href="/officer/${reference}/statements/${index}">${foreign(label)}</a> (${summary})</p>`;
  return page(
    "Statements",
    html`<h1>Statements of ${foreign(applicant)}</h1>
      <p><a href="/officer">All applications</a></p>
      ${cautions.map((caution) => html`<p class="card">${foreign(caution)}</p>`)}
      ${files.length > 0 && html`<article class="card">${files.map(link)}</article>`} ${tables.map(tableCard)}`,
  );
}
