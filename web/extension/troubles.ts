// Every failure in a borrower's words: whose it is, what happened, and what to do.

import type { FailureReport, Template, TemplateField } from "blindnotary";

import { boundsInWords } from "../ui/fields.js";
import type { Failure } from "../ui/outcome.js";

/** Who takes part, as the borrower knows them. */
export interface Names {
  market: string;
  /** The registered domain of the login page. A template's title is only the marketplace's word. */
  bank: string;
}

export interface Trouble {
  whose: string;
  title: string;
  text: string;
  /** `retry` keeps the login, `login` opens the bank's page, and `another` does so to wait for a different login. */
  buttons: { retry?: string; login?: string; another?: string; update?: string; report?: string; leave: string };
  /** What the button `report` would tell the marketplace. */
  report?: FailureReport["failure"];
  /** The library's message. */
  detail?: string;
}

/** The kinds that the extension names itself. */
export type OwnKind =
  | "asker_gone"
  | "bank_closed"
  | "not_logged_in"
  | "login_lapsed"
  | "bank_unavailable"
  | "other_page"
  | "turned_away"
  | "tied_to_address";

export function troubleOf(failure: Failure, names: Names, template?: Template): Trouble {
  const fields = template?.requests.flatMap(({ fields }) => fields) ?? [];
  const field = fields.find(({ name }) => name === failure.field);
  const { whose, title, text, buttons, ...words } =
    aboutAList(failure, names, fields) ?? wordsFor(failure, names, field);
  // Which field's failure comes first after the fetching depends on the bounds, so even its kind could tell of one.
  const report = template && !failure.isAfterFetching ? words.report : undefined;
  const telling = report && { report: `Tell ${names.market}` };
  const leave = failure.kind === "asker_gone" ? "Close this tab" : `Back to ${names.market}`;
  return {
    whose,
    title,
    text,
    report,
    buttons: { ...buttons, ...telling, leave },
    detail: failure.message || undefined,
  };
}

type Words = Omit<Trouble, "buttons"> & { buttons?: Omit<Trouble["buttons"], "leave"> };

function wordsFor(failure: Failure, names: Names, field?: TemplateField): Words {
  const words =
    aboutTheRequest(failure, names) ?? aboutTheAccount(failure, names, field) ?? aboutAParty(failure, names);
  // Whatever else went wrong, this login may not be tried again.
  if (!words.buttons?.retry || !["log_in_again", "check_outcome"].includes(failure.advice)) return words;
  return {
    whose: "For your safety",
    title: "Please log in afresh",
    text:
      `The check failed several times, so to keep your login safe it won't be used again. Log out of ${names.bank} ` +
      "and log in again. If that doesn't help, try tomorrow.",
    buttons: { another: "Go to my bank" },
    report: words.report,
  };
}

/** A page that isn't as expected around a list may be only the first of several, so the borrower may well qualify. */
function aboutAList({ reason = "" }: Failure, { market, bank }: Names, fields: TemplateField[]): Words | undefined {
  const mayGoOn = ["neighbours", "changed"].includes(reason) && fields.some(({ sum, all }) => sum || all);
  if (reason !== "next_page" && !mayGoOn) return undefined;
  return {
    whose: "At your bank",
    title: "Your list may go on to another page",
    text:
      `${market}'s check reads only one page of it${mayGoOn ? `, or ${bank} may have changed its site` : ""}. So this ` +
      `doesn't show whether you qualify. Nothing was shared. Ask ${market} for another way to confirm your details.`,
  };
}

function aboutTheRequest({ kind }: Failure, { market }: Names): Words | undefined {
  switch (kind) {
    case "asker_gone":
      return {
        whose: "In your browser",
        title: `${market}'s page was closed`,
        text: `Nothing was shared. To start again, open your application at ${market} and press its button.`,
      };
    case "ask_expired":
    case "ticket_expired":
      return {
        whose: "Nobody's fault",
        title: "This request has expired",
        text: `For your safety, a request lasts only a few minutes. Go back to ${market} and press its button again. If it expires at once, check this device's clock.`,
      };
    case "clock":
      return {
        whose: "On this device",
        title: "This device's clock is wrong",
        text: "Set the date and time automatically in its settings, then try again.",
        buttons: { retry: "Try again" },
      };
    case "version":
      return {
        whose: "In your browser",
        title: "This extension needs an update",
        text: `It is older than ${market}'s service. Update it on your browser's extensions page, then start again at ${market}.`,
        buttons: { update: "Look for an update" },
      };
    case "ask":
    case "template":
    case "unsafe_template":
    case "ticket_invalid":
      return {
        whose: `On ${market}'s side`,
        title: "This request can't be trusted",
        text: `The extension couldn't confirm that ${market} really made it, so it went no further. Please tell ${market}.`,
      };
  }
  return undefined;
}

function aboutTheAccount(
  { kind, reason = "" }: Failure,
  { market, bank }: Names,
  field?: TemplateField,
): Words | undefined {
  switch (["unmet", "several"].includes(reason) ? reason : kind) {
    case "bank_closed":
      return {
        whose: "In your browser",
        title: "Your bank's tab was closed",
        text: `It closed before the details appeared. Open ${bank} again to carry on.`,
        buttons: { login: "Open my bank again" },
      };
    case "not_logged_in":
      return {
        whose: "At your bank",
        title: "Your accounts haven't appeared yet",
        text: `Finish logging in at ${bank}, and go to the page with your balances. If you are there already, please tell ${market}: your bank may have changed its site.`,
        buttons: { login: "Go to my bank" },
        report: "login_not_seen",
      };
    case "login_lapsed":
      return {
        whose: "At your bank",
        title: "You have been logged out",
        text: `Your login at ${bank} has ended. Log in again, and the check will carry on.`,
        buttons: { login: "Log in again" },
      };
    case "bank_unavailable":
      return {
        whose: "At your bank",
        title: `${bank} is busy or down`,
        text: "Your login is fine, and nothing was shared. Try again in a few minutes.",
        buttons: { retry: "Try again" },
        report: "bank_unavailable",
      };
    case "other_page":
      return {
        whose: "At your bank",
        title: "Your bank showed another page",
        text: `${bank} may be closed for maintenance, or may have logged you out. Look at your bank's tab, and try again once your accounts show there.`,
        buttons: { retry: "Try again", login: "Go to my bank" },
        report: "page_changed",
      };
    case "turned_away":
      return {
        whose: "At your bank",
        title: "Your bank turned the check away",
        text: "You are still logged in. This can happen during maintenance, or when a one-time code has been used up. Another try reloads your bank's page first.",
        buttons: { login: "Try again" },
        report: "turned_away",
      };
    case "tied_to_address":
      return {
        whose: "At your bank",
        title: "Your bank may accept your login only from this device",
        text: `The check reaches ${bank} by way of ${market}'s service, and your bank has turned that away again. Your login is fine. If it keeps happening, ask ${market} for another way to confirm your details.`,
        buttons: { login: "Try again" },
        report: "turned_away",
      };
    case "unmet":
      return {
        whose: "About your account",
        title: `Your account doesn't meet ${market}'s condition`,
        text: `${field ? `${field.sum ? "The total of " : ""}“${field.label}” has to be ${boundsInWords(field.atLeast, field.atMost) || `“${field.equals}”`}, and yours isn't. ` : ""}${market} hasn't been told this, or any amount.`,
        buttons: { another: "Try another account" },
      };
    case "several":
      return {
        whose: "About your account",
        title: "More than one account fits",
        text: `${market} asked for one${field ? ` “${field.label}”` : ""}, and ${bank} shows several. Nothing was shared. Ask ${market} for another way to confirm your details.`,
      };
  }
  return undefined;
}

function aboutAParty({ kind, party, advice }: Failure, { market, bank }: Names): Words {
  const theirs = {
    whose: `On ${market}'s side`,
    buttons: { retry: "Try again" },
    report: "service_unavailable",
  } as const;
  const fine = "Your bank and your login are fine.";
  if (!navigator.onLine) {
    return {
      buttons: theirs.buttons,
      whose: "On this device",
      title: "You're offline",
      text: "Connect, then try again.",
    };
  }
  if (["busy", "over_share", "draining"].includes(kind)) {
    return { ...theirs, title: `${market}'s service is busy`, text: `${fine} Try again in a minute.` };
  }
  if (party === "notary" || party === "log") {
    const text = `${fine} Try again in a few minutes. A network at work may also block it, so another may help.`;
    return { ...theirs, title: `${market}'s service isn't answering`, text };
  }
  if (party === "relay" && advice === "give_up") {
    const text = `${fine} Please tell ${market}, or ask for another way to confirm your details.`;
    return { ...theirs, buttons: {}, title: `${market}'s service isn't set up for ${bank}`, text };
  }
  if (party === "relay") {
    return { ...theirs, title: `${market}'s connection to banks is down`, text: `${fine} Try again in a few minutes.` };
  }
  if (party === "server" && advice !== "give_up" && advice !== "fix_input") {
    return {
      ...theirs,
      whose: "At your bank",
      title: `${bank} isn't answering`,
      text: "Try again in a few minutes.",
      report: "bank_unavailable",
    };
  }
  const mend = `Nothing was shared. Please tell ${market}, or ask for another way to confirm your details.`;
  if (kind === "internal") {
    return { buttons: theirs.buttons, whose: "In this extension", title: "Something went wrong", text: mend };
  }
  return {
    ...theirs,
    title: `The details couldn't be read from ${bank}`,
    text: `Your bank may have changed its site. ${mend}`,
    report: "page_changed",
  };
}
