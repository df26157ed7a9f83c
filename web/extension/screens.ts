// Draws the flow's screens, whose words all come from the flow.

import type { Block, Button, FlowScreen, Span } from "blindnotary/host";

import { arm, busy, byId, type Child, fill, h, notice } from "../ui/dom.js";
import { fileLink } from "../ui/file.js";
import { report } from "../ui/report.js";
import { foreign } from "../ui/text.js";

/** The id of the screen that is drawn. */
let drawn: number | undefined;

export function brand(market: string): void {
  fill(byId("span", "brand"), `${market} bank check`);
}

/** `onPress` runs within the click, where a browser lets an extension ask for access. */
export function draw(screen: FlowScreen, onPress: (button: Button, isChecked: boolean) => void): void {
  if (screen.id !== drawn) drawAnew(screen, onPress);
  drawn = screen.id;
  if (screen.waiting) fill(document.querySelector(".actions")!, busy(screen.waiting));
  const details = document.querySelector("#details");
  if (!details) return;
  const wereOpen = [...details.querySelectorAll("details")].map(({ open }) => open);
  fill(details, ...screen.details.map(block));
  details.querySelectorAll("details").forEach((section, index) => (section.open = wereOpen[index] ?? false));
}

/** The one screen that isn't the flow's, for when the flow can't run. */
export function drawBreakdown(cause: string): void {
  const text = "Close this tab. If your application still asks for your details, try again.";
  fill(byId("main", "screen"), notice("bad", "Something went wrong", text, foreign(cause)));
}

function drawAnew(screen: FlowScreen, onPress: (button: Button, isChecked: boolean) => void): void {
  const buttons = screen.buttons.map((button) => {
    const onclick = () => {
      const check = document.querySelector("input");
      if (!button.needsCheck || check!.reportValidity()) onPress(button, check?.checked ?? false);
    };
    return h("button", { type: "button", className: button.isPrimary ? "primary" : "", onclick }, button.label);
  });
  const heading = h("h1", { tabIndex: -1 }, screen.title);
  fill(
    byId("main", "screen"),
    screen.whose && h("p", "whose", screen.whose),
    heading,
    ...screen.blocks.map(block),
    h("div", "actions", ...buttons),
    screen.details.length > 0 &&
      h("details", {}, h("summary", {}, "Details"), h("div", { id: "details", className: "stack" })),
  );
  for (const [index, item] of [...byId("ol", "steps").children].entries()) {
    item.ariaCurrent = index + 1 === screen.step ? "step" : null;
  }
  byId("ol", "steps").hidden = screen.step === null;
  document.title = screen.title;
  armAll();
  heading.focus();
  scrollTo(0, 0);
}

function armAll(): void {
  for (const button of document.querySelectorAll<HTMLButtonElement>(".actions button")) arm(button);
}
document.addEventListener("visibilitychange", armAll);

function block(it: Block): HTMLElement {
  switch (it.type) {
    case "text":
      return h("p", it.quiet ? "quiet" : "", ...it.spans.map(span));
    case "busy":
      return busy(it.text);
    case "rows": {
      const rows = it.rows.map(({ name, value }) =>
        h("div", {}, h("dt", {}, ...name.map(span)), h("dd", {}, ...value.map(span))),
      );
      return h("div", {}, it.heading && h("h2", {}, it.heading), h("dl", `shown ${it.kind}`, ...rows));
    }
    case "notice": {
      const box = notice(it.tone, it.title);
      box.append(...it.blocks.map(block));
      return box;
    }
    case "check":
      return h("p", {}, h("label", {}, h("input", { type: "checkbox", required: true }), ` ${it.label}`));
    case "code":
      return h("code", {}, foreign(it.text));
    case "file":
      return h("p", {}, fileLink(it.label, it));
    case "report":
      if (it.report.genuine) performance.mark("proved");
      return report(it.report);
  }
}

function span({ style, text }: Span): Child {
  if (style === "plain") return text;
  if (style === "foreign") return foreign(text);
  return style === "strong" ? h("strong", {}, text) : h("span", style, text);
}
