// The lender's page: takes the files and the officer's settings, and shows the verdict.

import type { Change } from "blindnotary";
import { wrap } from "comlink";

import { busy, byId, fill, h, notice } from "../ui/dom.js";
import { foreign, sentence } from "../ui/text.js";
import { accepted, changed } from "./changes.js";
import { copiesOf } from "./copies.js";
import { chosenForm, type Demands, demands } from "./demands.js";
import { asGiven, type Files, watchFiles } from "./files.js";
import { type BuiltIn, describeAdded, describeFleets } from "./fleets.js";
import { otherTabs, Shelf } from "./kept.js";
import { forget, keep, signedHere } from "./signed.js";
import { refusal, verdict } from "./verdict.js";
import type { Verifier } from "./worker.js";

/** The bundle of worker.ts. */
declare const WORKER_SOURCE: string;
declare const trustedTypes: { createPolicy<Rules>(name: string, rules: Rules): Rules } | undefined;

type Judged = Awaited<ReturnType<Verifier["verify"]>>;

const TYPING_MS = 300;
const RECHECK_MS = 15_000;
/** The clock is asked this often, since a timer stands still while the computer sleeps. */
const TICK_MS = 500;

const form = byId("form", "inputs");
const result = byId("main", "result");
const arrival = byId("input", "arrived");
const builtIn = JSON.parse(byId("script", "built-in").text) as BuiltIn | null;
const verifier = startVerifier();
const fleets = builtIn?.fleets ?? [];
const lists = new Shelf("crl");
const unused = new Shelf("unused");
/** Every build of the page shares these. Earlier releases named the shelf by a JSON list of their fleets. */
const trustFiles = new Shelf("trust", (shelf) => shelf.startsWith("["));
let files: Files;
let unread: File[];
/** No verdict comes before the files of other visits and tabs are here, or before this one's are stored. */
let stored: Promise<unknown> = Promise.resolve();
let latest = 0;
/** The amendments of this page under which the verdict was reached. */
let signed: string[] = [];
/** The officer's key for amendments. */
let key: File | undefined;

function startVerifier() {
  const url = URL.createObjectURL(new Blob([WORKER_SOURCE], { type: "text/javascript" }));
  const rules = { createScriptURL: (source: string) => source };
  const policy = typeof trustedTypes === "undefined" ? rules : trustedTypes.createPolicy("worker", rules);
  const remote = wrap<Verifier>(new Worker(policy.createScriptURL(url)));
  // A failure to load is reported by each verification.
  remote.load(byId("script", "module").text).catch(() => {});
  return remote;
}

function lacking({ url, bind }: Demands): string[] {
  const chosen = chosenForm();
  return [
    files.proof.length === 0 && "the proof",
    chosen === "template" && files.template.length === 0 && "the template",
    chosen === "template" && !bind && "the application's reference",
    chosen === "url" && !url && "the address",
  ].filter((what) => what !== false);
}

function aboutUnused(): HTMLElement {
  const names = foreign([...new Set(files.unused.map(({ name }) => name))].join(", "));
  return notice(
    "warn",
    h("span", {}, "Not used: ", names),
    "Your own files decide what passes, so none is taken from a drop on the page. If this one is " +
      "your own, put it in its box. If the borrower sent it, leave it out.",
    h("button", { type: "button", onclick: () => take({ unused: [] }) }, "Leave it out"),
  );
}

/** What a verdict is about, since a printed page has no form. */
function subject({ proof, template }: Files, { url, bind, arrived }: Demands): HTMLElement {
  const when = (date: Date) => date.toLocaleString(undefined, { dateStyle: "medium", timeStyle: "short" });
  const against = template[0]?.name ?? url;
  return h(
    "p",
    "quiet",
    "Checked ",
    foreign(proof[0]!.name),
    against && h("span", {}, " against ", foreign(against)),
    bind ? h("span", {}, " for the reference ", foreign(bind)) : " for no reference",
    `, ${when(new Date())}.`,
    arrived && ` Its age is judged as of ${when(new Date(arrived))}.`,
  );
}

function chooseKey(file: File): void {
  key = file;
  void check();
}

async function accept(change: Change): Promise<void> {
  const made = await verifier.accept(change, key!);
  if (made.failure) key = undefined;
  else await keep(made.value);
  await check();
  if (made.failure) result.prepend(notice("bad", "Nothing was accepted", sentence(made.failure.message)));
}

function withdraw(amendment: string): void {
  void forget(amendment).then(() => check(), warnOfStorage);
}

/** Notes the present time as the proof's arrival, so that it doesn't expire while it waits. */
function noteArrival(): void {
  const now = new Date();
  arrival.value ||= new Date(+now - now.getTimezoneOffset() * 60_000).toISOString().slice(0, 19);
}

/** No verdict outlives a change to what it was about. */
async function check(pauseMs = 0): Promise<void> {
  if (!builtIn) {
    const remedy = "Make a page for your fleet with “npm run lender”, as docs/marketplace.md describes.";
    return void fill(result, notice("plain", "This page knows no fleet yet", remedy));
  }
  const turn = ++latest;
  const chosen = chosenForm();
  for (const element of form.querySelectorAll<HTMLElement>("[data-forms]")) {
    element.hidden = !element.dataset.forms!.includes(chosen);
  }
  const asked = demands();
  const missing = lacking(asked);
  if (files.unused.length > 0) return void fill(result, aboutUnused());
  if (missing.length > 0) {
    const promise = "You will see whether the proof meets your needs, and what the bank said.";
    return void fill(result, notice("plain", `Add ${new Intl.ListFormat("en").format(missing)}`, promise));
  }
  fill(result, busy("Checking the proof"));
  await pause(pauseMs);
  await inTurn(recall);
  const given = await asGiven(files);
  signed = await signedHere();
  if (turn !== latest) return;
  const outcome = await verifier.verify(builtIn, given, asked, signed);
  if (turn !== latest) return;
  if (outcome.failure?.changes) noteArrival();
  const presses = {
    accept: key && ((change: Change) => void accept(change)),
    chooseKey: builtIn.amendKeys.length > 0 ? chooseKey : undefined,
  };
  const draw = (it: Judged) => {
    const [first, ...rest] = it.failure?.changes
      ? changed(it.failure.changes, presses)
      : it.failure
        ? refusal(it.failure)
        : verdict(it.value.view, asked, builtIn, it.value.inputs);
    return fill(h("div"), first, subject(given, asked), ...rest, accepted(it.own, withdraw));
  };
  result.replaceChildren(...draw(outcome).childNodes);
  if (outcome.failure === undefined) void keepTrue(turn, draw);
  if (pauseMs === 0) result.firstElementChild?.scrollIntoView({ block: "nearest" });
}

/** A proof grows old, and a template or a list of revocations expires, while its verdict is on the screen. */
async function keepTrue(turn: number, draw: (judged: Judged) => HTMLElement): Promise<void> {
  const headings = (parent: Element) => [...parent.querySelectorAll(".notice h2")].map((it) => it.textContent).join();
  for (let checkedAt = Date.now(); turn === latest; await pause(TICK_MS)) {
    const passedMs = Math.abs(Date.now() - checkedAt);
    if (passedMs < RECHECK_MS) continue;
    // The computer has slept, so the verdict may be long out of date.
    if (passedMs > 10 * RECHECK_MS) fill(result, busy("Checking the proof"));
    await inTurn(recall);
    const judged = await verifier.verifyAgain(await signedHere());
    if (turn !== latest) return;
    checkedAt = Date.now();
    const drawn = draw(judged);
    // Drawing it all again would close what the officer has opened.
    if (headings(drawn) === headings(result)) result.querySelector("time")?.replaceWith(drawn.querySelector("time")!);
    else result.replaceChildren(...drawn.childNodes);
    if (judged.failure) return;
  }
}

function pause(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

function warnOfStorage(): void {
  byId("p", "forgetful").hidden = false;
}

/** Uses the browser's storage, once all earlier uses are over. */
function inTurn(use: () => Promise<unknown>): Promise<unknown> {
  return (stored = stored.then(use).catch(warnOfStorage));
}

/** Whether this is a trust file of a built-in fleet. Its revocations then count from now on. */
async function heeds(file: File): Promise<boolean> {
  const { isHeeded, added } = await verifier.addTrust(fleets, (await copiesOf([file]))[0]!);
  if (!isHeeded) return false;
  await trustFiles.add(file).catch(warnOfStorage);
  fill(byId("div", "fleets"), ...describeFleets(fleets), ...describeAdded(added));
  return true;
}

async function recall(): Promise<void> {
  const [crl, stray, trust] = await Promise.all([lists.recall(), unused.recall(), trustFiles.recall()]);
  await Promise.all(trust.map(heeds));
  if (crl.length > 0) byId("details", "more").open = true;
  if (crl.length + stray.length + trust.length === 0) return;
  take({ crl: [...crl, ...files.crl], unused: [...stray, ...files.unused] });
}

/** Takes in what other tabs have done. */
async function catchUp(): Promise<void> {
  await inTurn(recall);
  const now = await signedHere();
  if (now.join() === signed.join()) return;
  signed = now;
  await check();
}

const take = watchFiles((...given) => {
  // The last proof's arrival must not make an old one pass.
  if (files?.proof.length && given[0].proof[0] !== files.proof[0]) arrival.value = "";
  [files, unread] = given;
  void inTurn(() => Promise.all([lists.hold(files.crl), unused.hold(unread)]));
  void check();
}, heeds);
form.oninput = ({ target }) => {
  // A file in a box that is out of sight would be neither used nor in the way.
  if (chosenForm() !== "template" && files.template.length + files.amendments.length > 0) {
    return take({ template: [], amendments: [] });
  }
  if (!(target instanceof HTMLInputElement && target.type === "file")) void check(TYPING_MS);
};
new MutationObserver(() => {
  const heading = result.querySelector("h2")?.textContent;
  fill(byId("a", "heading"), heading && `See the result: ${heading}`);
}).observe(result, { childList: true });
form.onsubmit = (event) => event.preventDefault();
// The fields are emptied only after this event.
form.onreset = () => void setTimeout(() => take("none"));
// Pages that were opened from disk may not hear each other.
otherTabs.onmessage = document.onvisibilitychange = window.onfocus = () => void catchUp();
void inTurn(recall);
take("none");
fill(byId("div", "fleets"), ...describeFleets(fleets));
