// Showing other people's text, so that it can't pass for the page's own or hide anything.

import type { Piece } from "blindnotary";

import { h } from "./dom.js";

/** Characters that show nothing, or that reorder their neighbours. Tabs and line ends stay. */
export const INVISIBLE = /((?![\t\n]|\r\n)[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}\u2800])/u;
/** How much is laid out at a time. A page may have 16 MiB, or a million gaps. */
const STEP = 20_000;
/** What a gap or a code counts for, in characters. */
const MARK = 10;

/** Text in which each invisible character is replaced by its code. */
export function foreign(text: string): HTMLElement {
  return pieces([{ text }]);
}

/** Disclosed text with marked gaps. If it is long, a button shows the next part. */
export function pieces(all: Piece[]): HTMLElement {
  const [box, parts] = [h("bdi", "foreign"), split(all)];
  const more = h("button", { type: "button", className: "link more", onclick: extend }, "Show more");
  let next = parts.next();
  function extend(): void {
    more.remove();
    for (let room = STEP; !next.done && room > 0; next = parts.next()) {
      box.append(next.value);
      room -= typeof next.value === "string" ? next.value.length : MARK;
    }
    if (!next.done) box.append(more);
  }
  extend();
  return box;
}

function* split(all: Piece[]): Generator<string | HTMLElement, void> {
  for (const piece of all) {
    if ("hidden" in piece) {
      yield gap(piece.hidden);
      continue;
    }
    for (const [stretch] of piece.text.matchAll(/[^]{1,2000}\n?/gu)) {
      for (const [index, part] of stretch.split(INVISIBLE).entries()) {
        if (index % 2 === 1) yield code(part);
        else if (part) yield part;
      }
    }
  }
}

/** The mark for bytes that a proof hides. */
export function gap(bytes: number): HTMLElement {
  const count = bytes.toLocaleString("en");
  return h("span", { className: "gap", title: `The borrower hid ${count} bytes here` }, `${count} hidden`);
}

function code(character: string): HTMLElement {
  const hex = (character.codePointAt(0) ?? 0).toString(16).toUpperCase().padStart(4, "0");
  return h("span", { className: "code", title: "An invisible character" }, `U+${hex}`);
}

/** A message of the library's, as a sentence and without its closing advice on the command's flags. It may quote a page. */
export function sentence(message: string): HTMLElement {
  const text = message.replace(/ with --bind$|[.;] (?:(?![.;] )[^"])*\s--[a-z].*$/, "");
  return foreign(text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : "."));
}
