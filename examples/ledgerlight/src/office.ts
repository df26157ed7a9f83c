// The loan officer's page. `html` escapes every value, and a bank's text may be anything.

import type { FailureReport } from "blindnotary";
import { html } from "hono/html";

import type { Health } from "./health.js";
import { type Html, page } from "./pages.js";
import { type Application, OTHER_LOAN, type Store } from "./store.js";

const OUTCOMES = {
  approved: { tone: "good", title: "Approved" },
  declined: { tone: "bad", title: "Declined" },
  referred: { tone: "", title: "For you to decide" },
  open: { tone: "", title: "Waiting for the bank's details" },
  closed: { tone: "", title: "Closed: the applicant finished another application" },
};

const FAILURES: Record<FailureReport["failure"], string> = {
  login_not_seen: "The login wasn't noticed",
  page_changed: "The page couldn't be read",
  turned_away: "The bank turned our request away",
  bank_unavailable: "The bank was down or busy",
  service_unavailable: "Our notaries or relays failed",
};

function healthCard({ title, proofs, failures, isFailing }: Health): Html {
  return html`<article class="card health ${isFailing ? "bad" : proofs > 0 && "good"}">
    <b>${title}: ${isFailing ? "failing" : proofs > 0 ? "working" : "no news"}</b>
    <p>Proofs: ${proofs}</p>
    ${[...failures].map(([failure, count]) => html`<p>${FAILURES[failure]}: ${count}</p>`)}
  </article>`;
}

function applicationCard(application: Application, store: Store): Html {
  const { reference, applicant, opened, decision } = application;
  // The other loan may have come after this application was referred.
  const hasLaterLoan =
    decision?.outcome === "referred" &&
    !decision.reason.includes(OTHER_LOAN) &&
    store.hasOtherLoan(reference, decision.holder);
  const { tone, title } = OUTCOMES[decision?.outcome ?? (store.endOf(application) ? "closed" : "open")];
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

export function officerPage(store: Store, health: Health[], notice?: string): Html {
  const cards = store.all().map((application) => applicationCard(application, store));
  return page(
    "Applications",
    html`${notice && html`<p class="card bad" role="alert"><b>${notice}</b></p>`}
      <h1>Banks, in the last day</h1>
      ${health.map(healthCard)}
      <h1>Applications</h1>
      ${cards.length > 0 ? cards : html`<p>There are none yet.</p>`}`,
  );
}
