// The loan officer's page. `html` escapes every value, and a bank's text may be anything.

import type { Change, FailureReport } from "blindnotary";
import { html } from "hono/html";

import { type Alarm, alarmCard } from "./alarms.js";
import type { Health } from "./health.js";
import { type Html, page } from "./pages.js";
import { type Application, OTHER_LOAN, type Store } from "./store.js";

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
    <b><bdi>${sentence}</bdi></b>
    <p class="place">
      ${before && html`<bdi>${before}</bdi>`} ${old && html`<del><bdi>${old}</bdi></del>`}
      ${added && html`<ins><bdi>${added}</bdi></ins>`} ${after && html`<bdi>${after}</bdi>`}
    </p>
    ${markup && html`<code><bdi>${markup}</bdi></code>`} ${rest}
  </section>`;
}

function press(action: string, words: string): Html {
  return html`<form method="post" action="/officer/${action}" class="choices"><button>${words}</button></form>`;
}

/** Changes combine, so those that are accepted stand beside the open ones. */
function changesOf({ reference, template, change }: Application, store: Store, mayAccept: boolean): Html[] {
  const waiting = store.all().filter((it) => it.template === template && store.awaitsAmendment(it));
  return (change?.changes ?? []).map((one) => {
    if (one.standing === "accepted") return inPlace(one, html`<p>This is accepted.</p>`);
    const count = waiting.filter((it) => it.change?.changes?.some(({ id }) => id === one.id)).length;
    return inPlace(
      one,
      html`${one.cautions.map((caution) => html`<p>${caution}</p>`)}
        <p>Waiting proofs that have it: ${count}. Borrowers supply changes, so doubt one that only one has.</p>
        ${mayAccept && one.standing === "open" && press(`${reference}/accept/${one.id}`, "Accept in every proof")}`,
    );
  });
}

function healthCard({ title, file, state, outcomes, failures, mismatches, waiting, accepted }: Health): Html {
  const { tone, words } = STATES[state];
  return html`<article class="card health ${tone}">
    <b>${title}: ${words}</b>
    ${[...outcomes].map(([outcome, count]) => html`<p>${OUTCOMES[outcome].title}: ${count}</p>`)}
    ${[...failures].map(([failure, count]) => html`<p>${FAILURES[failure]}: ${count}</p>`)}
    ${[...mismatches].map(([place, count]) => html`<p>The page differs at <bdi>${place}</bdi>: ${count}</p>`)}
    ${waiting > 0 && html`<p>Proofs that wait: ${waiting}</p>`}
    ${
      accepted.length > 0 &&
      html`<details>
        <summary>Accepted changes: ${accepted.length}</summary>
        ${accepted.map((it) => inPlace(it, it.file ? press(`withdraw/${it.file}`, "Withdraw") : html``))}
      </details>`
    }
    <small>${file}</small>
  </article>`;
}

function applicationCard(application: Application, store: Store, mayAccept: boolean): Html {
  const { reference, applicant, opened, decision, report } = application;
  // The other loan may have come after this application was referred.
  const hasLaterLoan =
    decision?.outcome === "referred" &&
    !decision.reason.includes(OTHER_LOAN) &&
    store.hasOtherLoan(reference, decision.holder);
  const waiting = store.awaitsAmendment(application) ? "changed" : "open";
  const undecided = application.isWithdrawn ? "withdrawn" : store.endOf(application) ? "closed" : waiting;
  const { tone, title } = OUTCOMES[decision?.outcome ?? undecided];
  return html`<article class="card ${tone}">
    <b>${title}</b>
    <p>Applicant: <bdi>${applicant}</bdi></p>
    ${
      decision &&
      html`<p>Account holder at ${decision.server}: <bdi>${decision.holder}</bdi></p>
        ${decision.facts.map((fact) => html`<p><bdi>${fact}</bdi></p>`)}
        <p>${decision.reason}.</p>
        ${decision.referral && html`<p>Why it was referred: ${decision.referral}.</p>`}`
    }
    ${report && html`<p>Reported by the applicant: ${FAILURES[report.failure]}.</p>`}
    ${report?.attempt && html`<p>To find it in our nodes' logs: <code>blindnotary trace ${report.attempt}</code></p>`}
    ${store.hasStatements(application) && html`<p><a href="/officer/${reference}/statements">Read the statements</a></p>`}
    ${store.awaitsAmendment(application) && changesOf(application, store, mayAccept)}
    ${hasLaterLoan && html`<p>${OTHER_LOAN}.</p>`}
    <small>${reference}, opened ${opened.slice(0, 16).replace("T", " ")} UTC</small>
    ${
      decision?.outcome === "referred" &&
      html`<form method="post" class="choices">
        <button formaction="/officer/${reference}/approved">Approve</button>
        <button formaction="/officer/${reference}/declined">Decline</button>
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
  const cards = store.all().map((application) => applicationCard(application, store, mayAccept));
  return page(
    "Applications",
    html`${notice && html`<p class="card" role="alert"><b>${notice}</b></p>`} ${alarms.map(alarmCard)}
      <h1>Banks, in the last day</h1>
      <p><a href="/officer/shares">Compare each bank's attempts with the week before</a></p>
      ${health.map(healthCard)}
      ${
        store.all().some((application) => store.awaitsAmendment(application)) &&
        html`<form method="post" action="/officer/amended" class="again">
          <button>Check the waiting proofs again</button>
        </form>`
      }
      <h1>Applications</h1>
      ${cards.length > 0 ? cards : html`<p>There are none yet.</p>`}`,
  );
}
