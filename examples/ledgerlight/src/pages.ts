// The pages. `html` escapes every value, and a bank's text may be anything.

import type { FailureReport } from "blindnotary";
import { html } from "hono/html";

import type { Health } from "./health.js";
import type { Bank } from "./settings.js";
import { type Application, type Decision, isDeclinedByOfficer, OTHER_LOAN, type Store } from "./store.js";

type Html = ReturnType<typeof html>;

function page(title: string, content: Html): Html {
  return html`<!doctype html>
    <html lang="en">
      <meta charset="utf-8" />
      <meta name="viewport" content="width=device-width, initial-scale=1" />
      <title>${title} | Ledgerlight</title>
      <link rel="icon" href="data:," />
      <link rel="stylesheet" href="/style.css" />
      <header><strong>Ledgerlight</strong> <a href="/officer">For loan officers</a></header>
      <main>${content}</main>
    </html>`;
}

export function applyPage(banks: Bank[], decision: Decision | undefined): Html {
  const decided = isDeclinedByOfficer(decision) ? "declined_by_officer" : decision?.outcome;
  return page(
    "Apply",
    html`<h1>Borrow up to $15,000</h1>
      <p>We only need to know that the account is yours, and has $5,000. We never see your login or your balance.</p>
      <form class="card" autocomplete="off">
        <label>Your name <input name="applicant" value="Ann Archer" maxlength="100" required /></label>
        <label>
          Your bank
          <select name="bank">
            ${banks.map(({ title }, index) => html`<option value="${index}">${title}</option>`)}
          </select>
        </label>
        <button disabled>Confirm with my bank</button>
      </form>
      <div id="outcomes" aria-live="polite" data-decided="${decided}">
        <p class="card" id="waiting" hidden>Carry on in the tab that has just opened.</p>
        <p class="card" id="sending" hidden>Sending your details. Please keep this page open.</p>
        <p class="card good" id="approved" hidden><b>Your loan is approved.</b> Your bank confirmed your details.</p>
        <p class="card bad" id="declined" hidden>
          <b>We can't offer you this loan.</b> We couldn't match the account's holder with your name.
        </p>
        <p class="card bad" id="declined_by_officer" hidden>
          <b>We can't offer you this loan.</b> A loan officer has looked at your application.
        </p>
        <p class="card" id="referred" hidden>
          <b>A loan officer will look at your application.</b> Your bank confirmed your details. Come back to this page
          for the decision.
        </p>
        <p class="card" id="reported" hidden>
          <b>Thank you for telling us.</b> We'll look into it. No details from your bank were shared.
        </p>
        <p class="card" id="not_shared" hidden><b>Nothing was shared.</b> You can try again whenever you like.</p>
        <p class="card" id="not_installed" hidden>
          <b>This needs our browser extension.</b> <a href="/install">Add it</a>, then <a href="/">reload this page</a>.
        </p>
        <p class="card" id="outdated" hidden>
          <b>Our extension needs an update.</b> <a href="/install">Update it</a>, then <a href="/">reload this page</a>.
        </p>
        <p class="card" id="unsupported" hidden>
          <b>This browser can't confirm with your bank.</b> Open this page on a computer, in Chrome, Edge or Firefox.
        </p>
        <p class="card bad" id="failed" hidden><b>Something went wrong on our side.</b> Please try again.</p>
      </div>
      <script type="importmap">
        { "imports": { "blindnotary/page": "/blindnotary-page.js" } }
      </script>
      <script type="module" src="/apply.js"></script>`,
  );
}

/** How to load the extension before it is in a store. */
const BY_HAND: Record<string, Html> = {
  chromium: html`<li>Unzip it.</li>
    <li>Open <code>chrome://extensions</code>, and turn on Developer mode.</li>
    <li>Press “Load unpacked”, and choose the folder.</li>`,
  firefox: html`<li>Open <code>about:debugging</code>, and choose “This Firefox”.</li>
    <li>Press “Load Temporary Add-on”, and choose the file.</li>`,
};

export function installPage(installers: { browser: string; label: string; store?: string }[]): Html {
  const card = ({ browser, label, store }: (typeof installers)[number]) =>
    html`<article class="card">
      <b>${label}</b>
      ${
        store
          ? html`<p><a href="${store}">Add it from the store</a></p>`
          : html`<ol>
              <li><a href="/install/${browser}.zip" download>Download the extension</a>.</li>
              ${BY_HAND[browser]}
            </ol>`
      }
    </article>`;
  return page(
    "Add our extension",
    html`<h1>Add our extension</h1>
      <p>It lets your bank confirm your details to us, without showing us your login.</p>
      ${installers.map(card)}
      <p>Then <a href="/">go back to your application</a>.</p>`,
  );
}

const OUTCOMES = {
  approved: { tone: "good", title: "Approved" },
  declined: { tone: "bad", title: "Declined" },
  referred: { tone: "", title: "For you to decide" },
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

function applicationCard({ reference, applicant, opened, decision }: Application, store: Store): Html {
  // The other loan may have come after this application was referred.
  const hasLaterLoan =
    decision?.outcome === "referred" &&
    !decision.reason.includes(OTHER_LOAN) &&
    store.hasOtherLoan(reference, decision.holder);
  const { tone, title } = decision ? OUTCOMES[decision.outcome] : { tone: "", title: "Waiting for the bank's details" };
  return html`<article class="card ${tone}">
    <b>${title}</b>
    <p>Applicant: <bdi>${applicant}</bdi></p>
    ${
      decision &&
      html`<p>Account holder at ${decision.server}: <bdi>${decision.holder}</bdi></p>
        ${decision.facts.map((fact) => html`<p><bdi>${fact}</bdi></p>`)}
        <p>${decision.reason}.</p>`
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

export function officerPage(store: Store, health: Health[]): Html {
  const cards = store.all().map((application) => applicationCard(application, store));
  return page(
    "Applications",
    html`<h1>Banks, in the last day</h1>
      ${health.map(healthCard)}
      <h1>Applications</h1>
      ${cards.length > 0 ? cards : html`<p>There are none yet.</p>`}`,
  );
}
