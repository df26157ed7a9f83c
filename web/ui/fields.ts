// What a proof establishes, in words that a borrower and a loan officer share.

import type { AlsoShown, Verified } from "blindnotary";

import { type Child, h } from "./dom.js";
import { fileLink } from "./file.js";
import { rowsOf } from "./table.js";
import { foreign } from "./text.js";

/** "at least 5,000", "between 1 and 2", or nothing if there is no bound. */
function boundsInWords(least?: string | null, most?: string | null): string {
  if (least && most) return `between ${grouped(least)} and ${grouped(most)}`;
  if (least) return `at least ${grouped(least)}`;
  return most ? `at most ${grouped(most)}` : "";
}

/** Exact at any size, since it never becomes a number. */
function grouped(decimal: string): string {
  return decimal.replace(/\d+/, (whole) => whole.replace(/\B(?=(\d{3})+$)/g, ","));
}

/** Each proved field's label and value. A bound is drawn so that no text of the bank's can pass for one. */
export function provedValues({
  fields,
  at_least,
  at_most,
  labels,
  holes,
  equals,
  findings,
  documents = [],
  tables = [],
}: Verified): [Child, Child][] {
  const label = (name: string) => foreign(Object.hasOwn(labels, name) ? labels[name]! : name);
  const ofRequest = (name: string) =>
    h("span", {}, foreign(name), h("span", "origin", "From the request, not from the bank"));
  const shown = (value: Verified["fields"][string]) =>
    value === null || (Array.isArray(value) && value.length === 0)
      ? h("span", "bound", "None")
      : foreign([value].flat().join("\n"));
  const bound = (words: string) => h("span", "bound", words.charAt(0).toUpperCase() + words.slice(1));
  const finding = (name: string) => findings.find((it) => it.name === name);
  // The library's own words, such as "each of 2" or "1 of 3, picked by the borrower".
  const scoped = (name: string, value: Child) => {
    const first = finding(name);
    // Each item of a shown list has a finding of its own, and here they stand together.
    const scope = Array.isArray(fields[name]) ? first?.picked && "picked by the borrower" : first?.scope;
    return scope && !first?.is_whole ? h("span", {}, value, " ", h("span", "scope", `(${scope})`)) : value;
  };
  // A template of version 3 has tests that no bound tells in full, such as a total's or a date's.
  const claims = new Map(
    findings.flatMap(({ name, kind, claim }) => (claim && kind !== "linked" ? [[name, claim] as const] : [])),
  );
  const bounded = new Set([...Object.keys(at_least), ...Object.keys(at_most)].filter((name) => !claims.has(name)));
  const constants = Object.entries(equals).filter(([name]) => finding(name)?.kind === "equals");
  return [
    ...Object.entries(holes).map(([name, value]): [Child, Child] => [
      Object.values(equals).includes(`{{${name}}}`) ? foreign(name) : ofRequest(name),
      shown(value),
    ]),
    ...[...Object.entries(fields), ...constants].map(([name, value]): [Child, Child] => [
      name.startsWith("request-header:") ? ofRequest(name) : label(name),
      scoped(name, shown(value)),
    ]),
    ...tables.map((it): [Child, Child] => [foreign(it.label), h("div", {}, bound(it.summary), rowsOf(it))]),
    ...documents.map(({ label, summary, extension, base64 }): [Child, Child] => {
      // A spreadsheet would run a payer's memo as a formula.
      const copy = { name: label, extension: extension === "csv" ? "txt" : extension, base64 };
      return [
        foreign(label),
        h("span", {}, bound(`The whole document (${summary})`), " ", fileLink("Read a copy", copy)),
      ];
    }),
    ...[...claims].map(([name, claim]): [Child, Child] => {
      const words = claim.replace(/(?<=at (?:least|most) -?)\d+/g, grouped);
      return [label(name), scoped(name, bound(words))];
    }),
    ...[...bounded].map((name): [Child, Child] => {
      const words = boundsInWords(at_least[name], at_most[name]);
      return [label(name), scoped(name, bound(words))];
    }),
  ];
}

/** What a proof discloses besides its fields, because a selector tested it. */
export function alsoShown(values: AlsoShown[]): HTMLElement {
  return foreign(values.map(({ text, count }) => (count > 1 ? `${text} in ${count} places` : text)).join(", "));
}
