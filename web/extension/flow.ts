// The borrower's tab: the ask, consent, the login while sessions are prepared, the proof, and "Share".

import type { Progress, Template, Verified } from "blindnotary";
import { proxy, wrap } from "comlink";

import { type Failure, type Outcome, ownFailure } from "../ui/outcome.js";
import { storedCount, unclaimedCount } from "./budget.js";
import { askForAccess, builtInAccess, hasAccess, holdAccess, patternOf, sitesOf } from "./access.js";
import { type Asker, meetAsker } from "./asker.js";
import { Bank } from "./bank.js";
import { objection } from "./rules.js";
import { awaitLogin, currentLogin, type Login, type Rehearsal, rehearse } from "./login.js";
import { loadMarketplace } from "./marketplace.js";
import { type Message, send } from "./messages.js";
import * as screens from "./screens.js";
import { closeSelf, raise, raiseSelf } from "./tabs.js";
import { type Names, type OwnKind, troubleOf } from "./troubles.js";
import type { Prover, Shared } from "./worker.js";

type Next = "retry" | "login" | "another";

const worker = new Worker("worker.js");
const prover = wrap<Prover>(worker);
const names: Names = { market: "the marketplace", bank: "your bank" };
let asker: Asker | undefined;
let isAnswering = false;
/** Stores the count of the login that is being proved. */
let storeLoginCount: (count: number) => Promise<void>;

function failed(kind: OwnKind, message = ""): { failure: Failure } {
  return { failure: ownFailure(kind, message) };
}

/** Closing this tab is all that the page learns of a refusal or a failure, unless the borrower reports it. */
async function leave(): Promise<never> {
  await raise(asker?.tabId);
  await closeSelf();
  return new Promise(() => {});
}

/** Resolves unless the borrower leaves. */
async function unlessLeft<Choice>(pressed: Promise<Choice | "leave">): Promise<Choice> {
  const choice = await pressed;
  return choice === "leave" ? leave() : choice;
}

async function explain(failure: Failure, template?: Template): Promise<Next> {
  const trouble = troubleOf(failure, names, template);
  const choice = await unlessLeft(screens.trouble(trouble));
  if (choice === "report") {
    isAnswering = true;
    await asker!.report({ template: template!.hash, failure: trouble.report! });
    return leave();
  }
  if (choice !== "update") return choice;
  // Chromium installs it once this tab is gone. Firefox looks daily by itself.
  if ("requestUpdateCheck" in chrome.runtime) await chrome.runtime.requestUpdateCheck().catch(() => {});
  return leave();
}

/** Ends the flow for good. Without its worker, nothing that is still under way can go on. */
async function stop(failure: Failure): Promise<never> {
  worker.terminate();
  void raiseSelf();
  await explain(failure);
  return leave();
}

async function getConsent(origin: string, bind: string, template: Template): Promise<void> {
  const sites = sitesOf(template);
  const request = { origin, bind, template, sites, hasAccess: await hasAccess(sites) };
  let granted = Promise.resolve(request.hasAccess);
  const ask = () => void (request.hasAccess || (granted = askForAccess(sites)));
  await unlessLeft(screens.consent(names, request, ask));
  while (!(await granted)) await unlessLeft(screens.noAccess(names, sites, ask));
}

/** A proof whose sessions are being prepared, until it is given a login. */
interface Proving {
  outcome: Promise<Outcome<Shared>>;
  /** What the proof will show. It never resolves if the proof fails before that is known. */
  preview: Promise<Verified>;
  onProgress?: (progress: Progress) => void;
}

function begin(): Proving {
  const preview = Promise.withResolvers<Verified>();
  const outcome = prover.begin(
    proxy((progress: Progress) => proving.onProgress?.(progress)),
    proxy((view: Verified) => preview.resolve(view)),
  );
  const proving: Proving = { outcome, preview: preview.promise };
  return proving;
}

/** The borrower can say that they have logged in, to learn why the extension is still waiting. */
async function logIn(bank: Bank, signal: AbortSignal, old?: Login): Promise<Outcome<Login>> {
  const claimed = async () => {
    while ((await unlessLeft(screens.loggingIn(names, old !== undefined))) === "bank") await bank.show();
    return currentLogin(bank, prover);
  };
  bank.onSubmit = () => void (signal.aborted || prover.submitted());
  const login = await Promise.race([awaitLogin(bank, prover, signal, old), claimed()]);
  if (!login) return failed("bank_closed");
  return login.hindrance ? failed("not_logged_in", login.hindrance) : { value: login };
}

/** Why a session didn't get the page, by how the bank then answers the browser. */
const CAUSES: Record<Rehearsal, OwnKind> = {
  accepted: "turned_away",
  refused: "login_lapsed",
  untried: "login_lapsed",
  unavailable: "bank_unavailable",
  other_page: "other_page",
};

/** Resolves with what the borrower has agreed to share. The review is shown while the proof is still being made. */
async function prove(
  bank: Bank,
  login: Login,
  proving: Proving,
  isAfresh: boolean,
): Promise<Outcome<Shared | "another">> {
  const { pressed, tell } = screens.proving(names);
  void unlessLeft(pressed);
  void raiseSelf();
  const { lost, store } = await storedCount(login.taken, isAfresh);
  proving.onProgress = ({ message }) => tell(message);
  storeLoginCount = store;
  void prover.logIn({ requests: [...login.requests, ...login.cookies], sessionsLost: lost });
  const view = await Promise.race([proving.preview, proving.outcome.then((it) => (it.failure ? null : it.value.view))]);
  const shown = view && show(bank.template, view);
  const outcome = await proving.outcome;
  if (!outcome.failure) return { value: await review(bank.template, outcome.value, shown!) };
  const { kind, advice, message } = outcome.failure;
  if (kind !== "status" && kind !== "login_page") return outcome;
  if (advice === "give_up" || advice === "retry") return failed("bank_unavailable", message);
  if (advice !== "log_in_again") return outcome;
  // The bank didn't give the page. What it gives this device tells why.
  return failed(CAUSES[await rehearse(bank, prover, await currentLogin(bank, prover))], message);
}

/** Resolves with what the borrower has agreed to share. */
async function getProof(template: Template): Promise<Shared> {
  const bank = new Bank(template);
  const unclaimed = await unclaimedCount(template);
  const store = (whose: string, count: number) =>
    (whose === "login" ? storeLoginCount : unclaimed.store)(count).catch((error: unknown) =>
      stop(ownFailure("internal", `the count of failed attempts can't be stored: ${String(error)}`)),
    );
  await prover.count(unclaimed.lost, proxy(store));
  let proving: Proving | undefined;
  let next: Next = "login";
  let used: Login | undefined;
  let wasTurnedAway = false;
  /** How many logins had been submitted when the borrower was last told to log in afresh. */
  let submittedBefore = Infinity;
  for (;;) {
    proving ??= begin();
    // What the bank's page "has just done" grows stale while a failure is on the screen.
    const now = next === "retry" ? await currentLogin(bank, prover) : undefined;
    const kept: Outcome<Login> | undefined = now && !now.hindrance ? { value: now } : undefined;
    if (!kept) await bank.open();
    const waiting = new AbortController();
    const loggedIn = kept ?? logIn(bank, waiting.signal, next === "another" ? used : undefined);
    // Without a login, a proof ends only for a reason that logging in wouldn't mend.
    const login = await Promise.race([loggedIn, proving.outcome.then((ended) => ({ ended }))]);
    waiting.abort();
    const isAfresh = bank.submissions > submittedBefore;
    const outcome =
      "ended" in login ? login.ended : login.failure ? login : await prove(bank, login.value, proving, isAfresh);
    if (outcome !== login) proving = undefined;
    if ("value" in login) [used, submittedBefore] = [login.value, Infinity];
    if (!outcome.failure) {
      if (outcome.value !== "another") return outcome.value;
      next = "another";
      continue;
    }
    // Once may be maintenance or a spent token. Twice running points to the relay's address.
    const isTurnedAway = outcome.failure.kind === "turned_away";
    if (isTurnedAway && wasTurnedAway) outcome.failure.kind = "tied_to_address";
    wasTurnedAway = isTurnedAway;
    if (outcome.failure.advice === "log_in_again") submittedBefore = bank.submissions;
    void raiseSelf();
    next = await explain(outcome.failure, template);
  }
}

/** Puts a review on the screen. Leaving works at once, and any other button waits for the proof. */
function show(template: Template, view: Verified, isRepeated = false) {
  const isOpen = (name: string) => view.findings.some((finding) => finding.name === name && finding.matches > 1);
  const open = template.requests.flatMap(({ fields }) => fields).filter(({ any, name }) => any && isOpen(name));
  const { pressed, vouch } = screens.review(names, view, open, isRepeated);
  return { view, open, vouch, pressed: unlessLeft<"share" | "another" | number>(pressed) };
}

/** Resolves with what the borrower shares. Another choice among several matches needs no new session. */
async function review(template: Template, shared: Shared, shown: ReturnType<typeof show>): Promise<Shared | "another"> {
  const picks: Record<string, number> = {};
  for (;;) {
    // A press counts only for what was on the screen. A session that took a failed one's place may show otherwise.
    if (!(await prover.disclosesSame(shown.view, shared.view))) shown = show(template, shared.view, true);
    shown.vouch(shared.view);
    const choice = await shown.pressed;
    if (choice === "share") return shared;
    if (choice === "another") return choice;
    const field = shown.open[choice]!;
    const candidates = await prover.candidates(field.name);
    let outcome: Outcome<Shared> | undefined;
    while (!outcome || outcome.failure) {
      picks[field.name] = await screens.pick(field, candidates, outcome !== undefined);
      outcome = await prover.pick(picks);
    }
    shared = outcome.value;
    shown = show(template, shared.view);
  }
}

async function main(): Promise<void> {
  const marketplace = await loadMarketplace();
  names.market = marketplace.name;
  screens.brand(marketplace.name);
  asker = await meetAsker();
  if (!asker) return stop(failed("asker_gone").failure);
  void asker.gone.then(() => isAnswering || stop(failed("asker_gone").failure));
  await holdAccess();

  const opened = await prover.open(marketplace, asker.signed, asker.origin);
  if (opened.failure) return stop(opened.failure);
  const { bind, template } = opened.value;
  const unsafe = objection(template);
  if (unsafe) return stop(ownFailure("unsafe_template", unsafe));
  names.bank = sitesOf(template)[0]!;
  await prover.guardSockets(marketplace.fleetSites, [...builtInAccess(), ...sitesOf(template).map(patternOf)]);

  await getConsent(asker.origin, bind, template);
  const { proof } = await getProof(template);
  isAnswering = true;
  await asker.share(proof);
  await leave();
}

chrome.runtime.onMessage.addListener((message: Message) => void (message.type === "superseded" && closeSelf()));
addEventListener("pagehide", () => void send({ type: "leaving" }));
main().catch((error: unknown) => stop(ownFailure("internal", String(error))));
