// The transactions that a proof shows.

import type { Table } from "blindnotary";

import { type Child, h } from "./dom.js";
import { foreign } from "./text.js";

/** There may be many thousands of rows, so they are drawn only once somebody asks. */
export function rowsOf({ rows, money_in, money_out }: Table): HTMLElement {
  const line = (tag: "th" | "td", ...cells: Child[]) => h("tr", {}, ...cells.map((cell) => h(tag, {}, cell)));
  const table = h("table", "transactions");
  const details = h("details", {}, h("summary", {}, `${money_in} came in, and ${money_out} went out`), table);
  function draw(): void {
    table.append(line("th", "Date", "Description", "Amount", "Balance"));
    for (const { date, memo, amount, balance } of rows) table.append(line("td", date, foreign(memo), amount, balance));
  }
  details.addEventListener("toggle", draw, { once: true });
  return details;
}
