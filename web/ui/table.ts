// The transactions that a proof shows.

import type { Table } from "blindnotary";

import { type Child, h } from "./dom.js";
import { foreign } from "./text.js";

function named(cells: [string, string][]): HTMLElement {
  return h("div", "quiet", foreign(cells.map(([name, text]) => `${name}: ${text}`).join(", ")));
}

/** There may be many thousands of rows, so they are drawn only once somebody asks. */
export function rowsOf({ rows, uncounted, account, money_in, money_out }: Table): HTMLElement {
  const line = (tag: "th" | "td", ...cells: Child[]) => h("tr", {}, ...cells.map((cell) => h(tag, {}, cell)));
  const table = h("table", "transactions");
  const summary = h("summary", {}, `${money_in} came in, and ${money_out} went out`);
  const details = h("details", {}, summary, account !== null && h("p", {}, "Account ", foreign(account)), table);
  function draw(): void {
    table.append(line("th", "Date", "Description", "Amount", "Balance"));
    for (const { date, memo, amount, balance, cells } of rows) {
      const others = Object.entries(cells).filter(([, text]) => ![date, memo, amount, balance].includes(text));
      table.append(line("td", date, h("div", {}, foreign(memo), named(others)), amount, balance));
    }
    for (const cells of uncounted) table.append(line("td", "Not counted", named(Object.entries(cells)), "", ""));
  }
  details.addEventListener("toggle", draw, { once: true });
  return details;
}
