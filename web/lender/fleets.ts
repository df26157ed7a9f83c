// The fleets whose proofs this page accepts. They are built in, since whoever picks them can make any proof pass.

import type { TrustFile } from "blindnotary";

import { h } from "../ui/dom.js";
import { foreign } from "../ui/text.js";

export interface Fleet extends TrustFile {
  /** What the page's builder calls it. */
  name: string;
  /** The text of its trust.json. */
  trust: string;
}

/** What make-lender.ts writes into the page. */
export interface BuiltIn {
  fleets: Fleet[];
  /** The text of each of the lender's templates, by its hash. */
  templates: Record<string, string>;
  /** The keys that sign the lender's other templates. */
  templateKeys: string[];
  /** The online keys, with which officers accept changes of a bank's page. */
  amendKeys: string[];
  /** PEM certificates to trust in place of the public authorities. */
  testAuthority?: string;
}

function dateOf({ issuedMs }: Fleet): string {
  return issuedMs === null ? "an unknown date" : new Date(issuedMs).toLocaleDateString("en", { dateStyle: "long" });
}

/** A line for each fleet, with its name and the date of its trust file. */
export function describeFleets(fleets: Fleet[]): HTMLElement[] {
  return fleets.map((fleet) =>
    h(
      "p",
      { className: "fleet", title: `Root ${fleet.root}` },
      "Fleet ",
      h("strong", {}, foreign(fleet.name)),
      `, with its trust file of ${dateOf(fleet)}.`,
    ),
  );
}

/** A line for each trust file that the officer added. Anyone can change such a file's date. */
export function describeAdded(files: Fleet[]): HTMLElement[] {
  return files.map((file) =>
    h("p", {}, "Also heeding the revocations in ", foreign(file.name), `, which claims to be of ${dateOf(file)}.`),
  );
}
