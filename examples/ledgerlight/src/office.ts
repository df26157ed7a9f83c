// The loan officer's page. `html` escapes every value, and a bank's text may be anything.

import type { Change, FailureReport } from "blindnotary";
import { html } from "hono/html";

import { type Alarm, alarmCard } from "./alarms.js";
import type { Health } from "./health.js";
import { mayBeOnePerson } from "./names.js";
import { foreign, type Html, page } from "./pages.js";
import { type Application, isProved, OTHER_LOAN, restsOnAmendments, type Store } from "./store.js";

/** What all cards of one page are drawn from. */
interface Office {
  store: Store;
  mayAccept: boolean;
  /** Each offered template's file, by its text. */
  files: Map<string, string | undefined>;
  waiting: Application[];
  withdrawals: number;
}

const OUTCOMES = {
  approved: { tone: "good", title: "Approved" },
  declined: { tone: "bad", title: "Declined" },
  referred: { tone: "", title: "For you to decide" },
  open: { tone: "", title: "Waiting for the bank's details" },
  changed: { tone: "", title: "The bank's page has changed" },
  closed: { tone: "", title: "Closed: the applicant finished another application" },
  withdrawn: { tone: "", title: "Withdrawn by the applicant" },
};

const FAILURES: Record<FailureReport["failure"], string> = {
  login_not_seen: "The login wasn't noticed",
  page_changed: "The page couldn't be read",
  turned_away: "The bank turned our request away",
  tied_to_address: "The bank seems to tie logins to an IP address",
  unsupported_bank: "The bank doesn't accept our kind of connection",
  bank_unavailable: "The bank was down or busy",
  service_unavailable: "Our notaries or relays failed",
};

const STATES: Record<Health["state"], { tone: string; words: string }> = {
  broken: { tone: "bad", words: "the template has broken" },
  changed: { tone: "bad", words: "changes wait for you" },
  failing: { tone: "bad", words: "failing" },
  working: { tone: "good", words: "working" },
  quiet: { tone: "", words: "no news" },
};

/** A change where the page has it, and what can be done about it. */
function inPlace({ sentence, before, old, new: added, after, markup }: Change, rest: Html): Html {
  return html`<section class="change">
    <b>${foreign(sentence)}</b>
    <p class="place">
      ${before && html`${foreign(before)}`} ${old && html`<del>${foreign(old)}</del>`}
      ${added && html`<ins>${foreign(added)}</ins>`} ${after && html`${foreign(after)}`}
    </p>
    ${markup && html`<code>${foreign(markup)}</code>`} ${rest}
  </section>`;
}

function press(action: string, words: string): Html {
  return html`<form method="post" action="/officer/${action}" class="choices"><button>${words}</button></form>`;
}

/** How many people have sent these proofs. Anyone can type many names, so the bank's word for the holder counts. */
function countPeople(applications: Application[]): number {
  const people: Application[] = [];
  const isSame = (a: Application, b: Application): boolean =>
    a.customer === b.customer || mayBeOnePerson(a.change?.holder ?? "", b.change?.holder ?? "");
  for (const one of applications) if (!people.some((other) => isSame(one, other))) people.push(one);
  return people.length;
}

/** What the template's author runs to accept a change that an officer can't. */
function forAuthor({ reference, change }: Application, { standing }: Change, file = "TEMPLATE.json"): Html {
  const folder = file.replace(/\.json$/, "");
  const command =
    standing === "needs_probe"
      ? `blindnotary template amend ${file} --probe --key TEMPLATE.key`
      : `blindnotary verify ${reference}.proof --template ${reference}.json --bind ${reference} --trust TRUST.json ` +
        `--arrived ${change?.arrived} --amendment ${folder} --amend-with TEMPLATE.key`;
  return html`<p>Give the template's author the files below and this command. Then check the proofs again.</p>
    <code>${command}</code>`;
}

/** Changes combine, so those that are accepted stand beside the open ones. */
function changesOf(application: Application, { store, mayAccept, files, waiting, withdrawals }: Office): Html[] {
  const { reference, template, change } = application;
  if (!store.awaitsAmendment(application)) return [];
  return (change?.changes ?? []).map((one) => {
    if (one.standing === "accepted") return inPlace(one, html`<p>This is accepted.</p>`);
    const others = waiting.filter(
      (it) => it.template === template && it.change?.changes?.some(({ id }) => id === one.id),
    );
    const action = `${reference}/accept/${one.id}?after=${withdrawals}`;
    return inPlace(
      one,
      html`${one.cautions.map((caution) => html`<p>${foreign(caution)}</p>`)}
        <p>
          People whose waiting proofs have it: ${countPeople(others)}. Borrowers supply changes, so doubt one that only
          one has.
        </p>
        ${one.standing === "open" && mayAccept ? press(action, "Accept in every proof") : forAuthor(application, one, files.get(template))}`,
    );
  });
}

function healthCard({ title, file, state, outcomes, failures, mismatches, invalid, waiting, accepted }: Health): Html {
  const { tone, words } = STATES[state];
  return html`<article class="card health ${tone}">
    <b>${title}: ${words}</b>
    ${[...outcomes].map(([outcome, count]) => html`<p>${OUTCOMES[outcome].title}: ${count}</p>`)}
    ${[...failures].map(([failure, count]) => html`<p>${FAILURES[failure]}: ${count}</p>`)}
    ${[...mismatches].map(([place, count]) => html`<p>The page differs at ${foreign(place)}: ${count}</p>`)}
    ${invalid > 0 && html`<p>Proofs that aren't valid: ${invalid}</p>`}
    ${waiting > 0 && html`<p>Proofs that wait: ${waiting}</p>`}
    ${
      accepted.length > 0 &&
      html`<details>
        <summary>Accepted changes: ${accepted.length}</summary>
        ${accepted.map((it) => inPlace(it, it.file ? press(`withdraw/${it.file}`, "Withdraw") : html``))}
      </details>`
    }
    <small>${file ?? "No longer offered"}</small>
  </article>`;
}

function applicationCard(application: Application, office: Office): Html {
  const { reference, applicant, opened, decision, report, refusal } = application;
  const { store } = office;
  const warnings = decision?.warnings ?? [];
  const isSound = !decision || (isProved(decision) && warnings.length === 0);
  // A press decides only on the proof that this card shows.
  const seen = `?session=${decision?.sessions[0] ?? ""}`;
  // The other loan may have come after this application was referred.
  const hasLaterLoan =
    decision?.outcome === "referred" &&
    !decision.reason.includes(OTHER_LOAN) &&
    store.hasOtherLoan(reference, decision.holder);
  const waiting = store.awaitsAmendment(application) ? "changed" : "open";
  const undecided = application.isWithdrawn ? "withdrawn" : store.endOf(application) ? "closed" : waiting;
  const { tone, title } = OUTCOMES[decision?.outcome ?? undecided];
  return html`<article class="card ${isSound ? tone : "bad"}">
    <b>${title}${!isSound && ", without a valid proof"}</b>
    ${warnings.map((warning) => html`<p role="alert"><b>${foreign(warning)}</b></p>`)}
    <p>Applicant: ${foreign(applicant)}</p>
    ${
      decision &&
      html`<p>Account holder at ${decision.server}: ${foreign(decision.holder)}</p>
        ${isSound && decision.facts.map((fact) => html`<p>${foreign(fact)}</p>`)}
        <p>${decision.reason}.</p>
        ${decision.referral && html`<p>Why it was referred: ${decision.referral}.</p>`}`
    }
    ${report && html`<p>Reported by the applicant: ${FAILURES[report.failure]}.</p>`}
    ${report?.attempt && html`<p>To find it in our nodes' logs: <code>blindnotary trace ${report.attempt}</code></p>`}
    ${store.hasStatements(application) && html`<p><a href="/officer/${reference}/statements">Read the statements</a></p>`}
    ${refusal && html`<p>${foreign(refusal)} The applicant can start again.</p>`} ${changesOf(application, office)}
    ${
      (decision || application.change) &&
      html`<p>
        Save <a href="/officer/${reference}/proof">the proof</a> and
        <a href="/officer/${reference}/template">its template</a>
      </p>`
    }
    ${hasLaterLoan && html`<p>${OTHER_LOAN}.</p>`}
    <small>${reference}, opened ${opened.slice(0, 16).replace("T", " ")} UTC</small>
    ${
      (decision?.outcome === "referred" || store.awaitsAmendment(application)) &&
      html`<form method="post" class="choices">
        ${decision && html`<button formaction="/officer/${reference}/approved${seen}">Approve</button>`}
        <button formaction="/officer/${reference}/declined${seen}">Decline</button>
      </form>`
    }
  </article>`;
}

export function officerPage(
  store: Store,
  health: Health[],
  mayAccept: boolean,
  notice?: string,
  alarms: Alarm[] = [],
): Html {
  const waiting = store.all().filter((application) => store.awaitsAmendment(application));
  const files = new Map(health.map(({ template, file }) => [template, file]));
  const office = { store, mayAccept, files, waiting, withdrawals: store.withdrawals() };
  const cards = store.all().map((application) => applicationCard(application, office));
  return page(
    "Applications",
    html`${notice && html`<p class="card" role="alert"><b>${notice}</b></p>`} ${alarms.map(alarmCard)}
      <h1>Banks, in the last day</h1>
      <p><a href="/officer/shares">Compare each bank's attempts with the week before</a></p>
      ${health.map(healthCard)}
      ${
        (waiting.length > 0 || store.all().some(({ decision }) => restsOnAmendments(decision))) &&
        html`<form method="post" action="/officer/amended" class="again">
          <button>Check the waiting proofs again</button>
        </form>`
      }
      <h1>Applications</h1>
      ${cards.length > 0 ? cards : html`<p>There are none yet.</p>`}`,
  );
}
