// The changes of a bank's page: each in its place, and the presses that accept and withdraw them.

import type { Change } from "blindnotary";

import { type Child, h, notice } from "../ui/dom.js";
import { fileLink } from "../ui/file.js";
import { foreign } from "../ui/text.js";

/** An amendment that was signed on this page, and what it accepts. */
export interface Own {
  amendment: string;
  changes: Change[];
}

export interface Presses {
  /** Absent until the officer has chosen a key. */
  accept?: (change: Change) => void;
  /** Absent if the page knows no key for amendments. */
  chooseKey?: (file: File) => void;
}

function inPlace(
  { sentence, before, old, new: added, after, markup, cautions }: Change,
  ...more: Child[]
): HTMLElement {
  const parts = [
    before && h("span", "quiet", foreign(before)),
    old && h("del", {}, foreign(old)),
    added && h("ins", {}, foreign(added)),
    after && h("span", "quiet", foreign(after)),
  ];
  return h(
    "section",
    "change",
    h("h3", {}, foreign(sentence)),
    h("p", "place", ...parts.map((part) => part || undefined)),
    markup !== "" && h("code", "quiet", foreign(markup)),
    ...cautions.map((caution) => h("p", {}, foreign(caution))),
    ...more,
  );
}

/** The verdict on a proof that is refused only for these changes. */
export function changed(changes: Change[], { accept, chooseKey }: Presses): Child[] {
  const isOpen = ({ standing }: Change) => standing === "open";
  const press = (change: Change): Child => {
    if (change.standing === "accepted") return h("p", "accepted", "Accepted");
    const onclick = () => accept?.(change);
    return isOpen(change) && accept && h("button", { type: "button", className: "primary", onclick }, "Accept");
  };
  const advice = changes.some(({ standing }) => standing === "needs_template")
    ? "Ask whoever wrote the template for a new one, and the borrower for a proof that is made with it."
    : chooseKey && changes.some(isOpen)
      ? "Accept a change only if it is harmless beside the others. It then holds for every proof of this template."
      : "Ask whoever wrote the template for an amendment, and add it here: the borrower needn't start again.";
  const key = h("input", { type: "file", id: "key", onchange: () => key.files?.[0] && chooseKey?.(key.files[0]) });
  return [
    notice(
      "warn",
      "The bank has changed its page",
      "All else is as you asked, but this could change what it means.",
      advice,
    ),
    changes.some(isOpen) &&
      chooseKey &&
      !accept &&
      h(
        "label",
        "slot",
        key,
        h("strong", {}, "Your key for amendments"),
        h("span", {}, "It is forgotten when this page closes"),
      ),
    ...changes.map((change) => inPlace(change, press(change))),
  ];
}

/** What has been accepted on this page for the present template. */
export function accepted(own: Own[], withdraw: (amendment: string) => void): Child {
  const draw = ({ amendment, changes }: Own) => {
    const base64 = btoa(String.fromCodePoint(...new TextEncoder().encode(amendment)));
    const button = h("button", { type: "button", onclick: () => withdraw(amendment) }, "Withdraw");
    const presses = h(
      "p",
      "place",
      button,
      fileLink("Save for a colleague", { name: "amendment", extension: "json", base64 }),
    );
    return changes.map((change) => inPlace({ ...change, cautions: [] }, presses));
  };
  const summary = h("summary", {}, `Changes that you have accepted: ${own.length}`);
  return own.length > 0 && h("details", {}, summary, h("div", "stack", ...own.flatMap(draw)));
}
