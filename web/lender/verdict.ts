// The answer in an officer's words: met, not met and why, or not genuine.

import type { Template, Verified } from "blindnotary";

import { type Child, h, notice } from "../ui/dom.js";
import type { Failure } from "../ui/outcome.js";
import { report } from "../ui/report.js";
import { foreign, sentence } from "../ui/text.js";
import type { Demands } from "./demands.js";
import { type BuiltIn, describeFleets } from "./fleets.js";
import { asAsked, withoutLabels } from "./values.js";

/** A trust file older than this may lack a revocation. */
const STALE_MS = 7 * 24 * 3600_000;

const UNMET: Record<string, string> = {
  server: "it is from another bank",
  certificate: "it is from another of the bank's servers",
  template: "it was made for another template",
  request: "it is of another page",
  status: "the bank answered with an error",
  bind: "it doesn't have this application's reference",
  age: "it is too old",
  clock: "it is dated ahead of this computer's clock",
  field: "it doesn't show what you need",
  alpn: "it may be from another service of the bank's",
  tls_version: "it didn't use TLS 1.3",
  tls_ticket: "it asked for a TLS ticket",
  v1_session: "it was made by release 0.1.0",
  v1_template: "your template doesn't say what the page must look like",
  v2_template: "a true page can get this wrong",
  open_template: "your template leaves part of the page unread",
  holder: "it doesn't say whose account it is",
  format_5: "its format can misread a true page",
  future: "a date may lie in the future",
  charset: "a shown text can't be decoded",
  bound: "an amount needs a template",
  part: "it shows only a part of the page",
  end: "the page may have been cut short",
  form: "a detail has no value",
  content_type: "the bank sent another kind of page",
  notaries: "it lacks an independent check",
  fleets: "it lacks an independent check",
  link: "its pages may be of two people",
  window: "its pages were fetched too far apart",
};

export function verdict(
  view: Verified,
  { url, get = [], atLeast = [] }: Demands,
  { fleets, testAuthority }: BuiltIn,
  inputs: Template["inputs"],
): Child[] {
  const servers = [...new Set((view.sessions ?? [view]).map(({ server }) => server))].join(" and ");
  const from = h("strong", {}, foreign(servers));
  const sent = h("span", {}, from, " sent what is shown below.");
  // With nothing asked of it, a login form at the right address would pass too.
  const isBare = url !== undefined && get.length + atLeast.length === 0;
  // An added file doesn't count here: its date isn't signed.
  const ageMs = Math.max(...fleets.map(({ issuedMs }) => (issuedMs === null ? Infinity : Date.now() - issuedMs)));
  const age = ageMs === Infinity ? "has no date" : `is ${Math.floor(ageMs / 86_400_000)} days old`;
  return [
    !view.valid
      ? notice("plain", "Genuine, but not checked", sent, "It may be any page, of any age. Don't decide a loan by it.")
      : isBare
        ? notice("plain", "Genuine, but no detail was asked for", sent, "Say which details it must show.")
        : inputs.length > 0
          ? notice(
              "warn",
              "Compare these values with the application",
              sent,
              "It has all that you asked for only if they are yours. The template's signature doesn't cover them.",
              ...inputs.map(({ label, value }) => foreign(`${label}: ${value}`)),
            )
          : notice(
              "good",
              "Met",
              sent,
              "It has all that you asked for. Check that the account's holder is your applicant.",
            ),
    !!testAuthority &&
      notice("warn", "For testing only", "The bank's name rests on your test authority, not on a public one."),
    ageMs > STALE_MS &&
      notice(
        "warn",
        `This page's trust file ${age}`,
        "It lacks every later revocation. Ask the marketplace for a new page. Until then, add its latest trust file " +
          "under “More settings”. Nothing vouches for an added file's date, so this warning stays.",
      ),
    report(view.valid && !isBare ? asAsked(view, get, atLeast) : withoutLabels(view), {
      isOpen: !view.valid || isBare,
    }),
    h("div", "quiet", ...describeFleets(fleets)),
  ];
}

/** What to do about a refusal that a new proof of the same kind wouldn't mend. */
const INSTEAD: Record<string, string> = {
  v1_template: "Get a template of version 4 from whoever wrote yours, and ask for a new proof that is made with it.",
  v2_template: "Ask for a new proof with a template of version 4, or accept the risk under “More settings”.",
  open_template: "A new proof won't help. Accept the risk under “More settings”, or get a template that reads it all.",
  holder: "Get a template that takes the holder from elsewhere, and ask for a new proof that is made with it.",
  format_5: "Ask for a new proof. First mend any mistake that `template check` names.",
  future: "Ask for a new proof, which counts no later day.",
  charset: "Ask for a new proof, under a template that names the page's charset.",
  part: "Get a template for this bank, and ask for a new proof that is made with it.",
  bound: "Get a template for this bank and amount, and ask for a new proof that is made with it.",
};

export function refusal({ kind, party, reason = "", message }: Failure): Child[] {
  const why = sentence(message);
  if (party !== "borrower") return [notice("plain", "It couldn't be checked", why)];
  if (kind === "policy") {
    const title = UNMET[reason] ? `Not met: ${UNMET[reason]}` : "Not met";
    const advice = INSTEAD[reason] ?? "The proof is genuine, but isn't the one that you need. Ask for a new one.";
    return [notice("warn", title, why, advice)];
  }
  // A stranger's template is never compiled, so nothing says whether its proof is genuine.
  if (reason === "template" || reason === "server") {
    return [notice("warn", `Not met: ${UNMET[reason]}`, why, "It was checked no further. Ask for a new proof.")];
  }
  // An honest proof gets this too, if the bank's certificate is revoked later or the officer lacks its authority's list.
  if (kind === "handshake") return [notice("bad", "Not genuine", why, "Don't rely on anything in it.")];
  const cause =
    reason === "revoked"
      ? "The marketplace no longer stands behind the service that vouched for it."
      : "It has been changed or damaged, or doesn't come through your marketplace.";
  return [
    notice("bad", "Not genuine", `${cause} Don't rely on anything in it.`),
    h("details", {}, h("summary", {}, "Details"), h("p", {}, why)),
  ];
}
