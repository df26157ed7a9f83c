// What the borrower sees. The machinery's words stay under "Details".

import type { ConsentItem, Template, TemplateField, Verified } from "blindnotary";

import { arm, busy, byId, type Child, fill, h, notice } from "../ui/dom.js";
import { alsoShown, boundsInWords, provedValues } from "../ui/fields.js";
import { report } from "../ui/report.js";
import { foreign, sentence } from "../ui/text.js";
import type { Names, Trouble } from "./troubles.js";

const list = new Intl.ListFormat("en");

type Buttons<Choice extends string> = { [Name in Choice]?: string };

/** Resolves with the name of the button that is pressed, within its click. The first is the main one. */
function show<Choice extends string>(
  step: 1 | 2 | 3 | undefined,
  screen: { whose?: string; title: string; content: Child[]; buttons: Buttons<Choice>; details?: Child[] },
  onPress?: (choice: Choice) => void,
  mayPress: (choice: Choice) => boolean = () => true,
): Promise<Choice> {
  const { promise, resolve } = Promise.withResolvers<Choice>();
  const buttons = (Object.entries(screen.buttons) as [Choice, string][]).map(([choice, label], index) => {
    const onclick = () => {
      if (!mayPress(choice)) return;
      onPress?.(choice);
      resolve(choice);
    };
    return h(
      "button",
      { type: "button", className: index === 0 && !/^(leave|match)/.test(choice) ? "primary" : "", onclick },
      label,
    );
  });
  const heading = h("h1", { tabIndex: -1 }, screen.title);
  fill(
    byId("main", "screen"),
    screen.whose && h("p", "whose", screen.whose),
    heading,
    ...screen.content,
    h("div", "actions", ...buttons),
    screen.details && h("details", {}, h("summary", {}, "Details"), h("div", "stack", ...screen.details)),
  );
  for (const [index, item] of [...byId("ol", "steps").children].entries()) {
    item.ariaCurrent = index + 1 === step ? "step" : null;
  }
  byId("ol", "steps").hidden = step === undefined;
  document.title = screen.title;
  armAll();
  heading.focus();
  scrollTo(0, 0);
  return promise;
}

function armAll(): void {
  for (const button of document.querySelectorAll<HTMLButtonElement>(".actions button")) arm(button);
}
document.addEventListener("visibilitychange", armAll);

export function brand(market: string): void {
  fill(byId("span", "brand"), `${market} bank check`);
}

function rows(className: string, pairs: [Child, Child][]): HTMLElement {
  return h("dl", className, ...pairs.map(([name, value]) => h("div", {}, h("dt", {}, name), h("dd", {}, value))));
}

function promise({ atLeast, atMost, equals, all, sum }: TemplateField): Child {
  const it = sum ? "the total" : all ? "each one" : "it";
  if (equals !== undefined) return foreign(`Only that ${it} is “${equals}”`);
  if (atLeast || atMost) return `Only that ${it} is ${boundsInWords(atLeast, atMost)}, not the amount`;
  return all ? "Every one, as your bank shows them" : "As your bank shows it";
}

export interface Request {
  origin: string;
  bind: string;
  template: Template;
  sites: string[];
  hasAccess: boolean;
}

/** `onAgree` runs within the click, where a browser lets an extension ask for access. */
export function consent({ market, bank }: Names, request: Request, onAgree: () => void) {
  const { origin, bind, template, sites, hasAccess } = request;
  const fields = template.requests.flatMap(({ fields }) => fields).filter(({ equalsHole }) => equalsHole === undefined);
  const shown = [
    ...fields.map((field): [Child, Child] => [foreign(field.label), promise(field)]),
    ...template.inputs.map(({ label, value }): [Child, Child] => [foreign(label), `${value}, set by ${market}`]),
    ...template.shownHoles.map((name): [Child, Child] => [foreign(name), "As your bank's page sends it"]),
  ];
  const access = `read what ${list.format(sites)} ${sites.length > 1 ? "send" : "sends"} you`;
  const content = [
    h(
      "p",
      {},
      "The page at ",
      h("strong", {}, new URL(origin).host),
      " asks. You log in at ",
      h("strong", {}, bank),
      " as usual, and see the result before anything is shared.",
    ),
    h("div", {}, h("h2", {}, `${market} will see`), rows("shown asked", shown)),
    ...fields
      .filter(({ showsSkipped }) => showsSkipped)
      .map(({ label }) =>
        notice(
          "warn",
          "Other rows too",
          h("span", {}, "To find “", foreign(label), "”, it also shows the values of the rows that its filter skips."),
        ),
      ),
    h("p", {}, "It will never see your password or your login, and can't move your money."),
    h(
      "p",
      "quiet",
      hasAccess
        ? `This extension will ${access}, on this device, until you close this tab.`
        : `Your browser will ask you to let this extension ${access}. It needs that to find these details, ` +
            "and gives it up when you close this tab. Your browser may say “read and change”, but nothing is changed.",
    ),
  ];
  const details = [
    h("p", {}, foreign(template.title ?? ""), template.title && ". ", "Reference ", foreign(bind), "."),
    h(
      "p",
      {},
      `The extension fetches the addresses below through a relay, while one of ${market}'s notaries takes part in ` +
        "the encryption. Neither can read your login or the pages. The relay learns your bank's name. The proof " +
        "shows each page's layout and the length of what is hidden, and so how many digits an amount has.",
    ),
    ...template.requests.map(({ method, url }) => h("code", {}, foreign(`${method} ${url}`))),
  ];
  const title = `${market} would like to confirm details with your bank`;
  const buttons = { agree: "Agree and log in", leave: "No, thanks" };
  return show(1, { title, content, buttons, details }, (choice) => choice === "agree" && onAgree());
}

export function noAccess({ market }: Names, sites: string[], onAgree: () => void) {
  const why = `Without access to ${list.format(sites)}, the extension can't find the details that ${market} needs.`;
  const content = [h("p", {}, `${why} Your browser will ask again. Access ends when you close this tab.`)];
  const buttons = { agree: "Ask me again", leave: `Back to ${market}` };
  return show(
    1,
    { title: "Your browser didn't allow it", content, buttons },
    (choice) => choice === "agree" && onAgree(),
  );
}

export function loggingIn({ bank }: Names, isAnother: boolean) {
  const how = isAnother ? "In your bank's tab, log out and log in again" : "Log in as usual, in your bank's tab";
  const content = [
    busy("Waiting for your login"),
    h("p", {}, `${how}, and go to your accounts. We'll bring you back here.`),
  ];
  const buttons = { bank: "Go to my bank", done: "I've logged in", leave: "Cancel" };
  return show(2, { title: `Log in at ${bank}`, content, buttons });
}

/** Also gives a function that changes the line under "Details". */
export function proving({ market, bank }: Names) {
  const line = h("p", {}, "Starting");
  const content = [busy("This takes a few seconds"), h("p", {}, `Nothing has been shared with ${market} yet.`)];
  const screen = { title: `Confirming with ${bank}`, content, buttons: { leave: "Cancel" }, details: [line] };
  return { pressed: show(2, screen), tell: (message: string) => void fill(line, sentence(message)) };
}

/**
 * `open` has the fields of which the bank shows several. `pressed` resolves with the button's name, or the position of
 * one of them. `vouch` adds the certificates and the notaries to the details of a preview.
 */
export function review({ market, bank }: Names, view: Verified, open: TemplateField[], isRepeated: boolean) {
  const mayBeLogin = ({ kind }: ConsentItem) => kind === "code" || kind === "sent";
  const row = ({ about, text }: ConsentItem): [Child, Child] => [
    foreign(about.charAt(0).toUpperCase() + about.slice(1)),
    foreign(text),
  ];
  const codes = view.needs_consent.filter(mayBeLogin);
  const others = view.needs_consent.filter((item) => !mayBeLogin(item));
  const agreed = h("input", { type: "checkbox", required: codes.length > 0 });
  const content = [
    isRepeated && notice("plain", "The check had to be repeated", "Please look at the details again."),
    h("p", {}, h("strong", {}, bank), ` has confirmed these details. Nothing has been shared yet.`),
    rows("shown values", provedValues(view)),
    view.also_shown.length > 0 && h("p", "also", "To find them, it also shows ", alsoShown(view.also_shown), "."),
    others.length > 0 &&
      notice("plain", `By sharing, you agree that ${market} also learns`, rows("shown extras", others.map(row))),
    agreed.required &&
      notice(
        "warn",
        "Check these codes",
        "A code is often a reference or an account's number. But it could also be a key with which someone can " +
          "log in as you, and we can't tell which. If you don't recognise one, don't share.",
        rows("shown codes", codes.map(row)),
        h("label", {}, agreed, ` I agree to show these codes to ${market}`),
      ),
    h(
      "p",
      "quiet",
      "Your login stays hidden. “Details” has everything else that will be shared, such as the page's layout.",
    ),
  ];
  const whole = h("div", {}, report(view));
  const details = [h("p", {}, "This is all that the proof holds."), whole];
  const changes = Object.fromEntries(open.map(({ label }, index) => [`field ${index}`, `Choose another “${label}”`]));
  const buttons = { share: "Share", leave: "Don't share", ...changes, another: "Use another login" };
  // The proof may take a moment longer, and a second press would come too late to count.
  const onPress = () => fill(document.querySelector(".actions")!, busy("One moment"));
  const screen = { title: `Share this with ${market}?`, content, buttons, details };
  const mayPress = (choice: string) => choice !== "share" || agreed.reportValidity();
  const pressed = show<string>(3, screen, onPress, mayPress).then((choice) =>
    choice === "share" || choice === "leave" || choice === "another" ? choice : numberIn(choice),
  );
  function vouch(finished: Verified): void {
    const wereOpen = [...whole.querySelectorAll("details")].map(({ open }) => open);
    fill(whole, report(finished))
      .querySelectorAll("details")
      .forEach((section, index) => (section.open = wereOpen[index]!));
    performance.mark("proved");
  }
  return { pressed, vouch };
}

/** Resolves with the position of the chosen match. */
export async function pick({ label }: TemplateField, candidates: string[], wasRefused: boolean) {
  const content = [
    h("p", {}, `Your bank shows more than one “${label}”. The others stay hidden.`),
    wasRefused && notice("warn", "That one doesn't meet the condition"),
  ];
  const buttons = Object.fromEntries(candidates.map((text, index) => [`match ${index}`, text]));
  return numberIn(await show<string>(3, { title: "Which one?", content, buttons }));
}

function numberIn(choice: string): number {
  return Number(choice.split(" ")[1]);
}

export function trouble({ whose, title, text, buttons, detail, report }: Trouble) {
  const details = detail === undefined ? undefined : [h("p", {}, sentence(detail))];
  const told = `“${buttons.report}” ends this check, and sends only which bank's check failed and the kind of failure: ${report?.replaceAll("_", " ")}.`;
  return show(undefined, {
    whose,
    title,
    content: [h("p", {}, text), report && h("p", "quiet", told)],
    buttons,
    details,
  });
}
