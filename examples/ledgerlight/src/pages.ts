// The borrower's pages. `html` escapes every value.

import { createHash } from "node:crypto";

import { html } from "hono/html";

import type { Progress, Visit } from "./replies.js";
import type { Bank, Installer, Site } from "./settings.js";
import type { Application } from "./store.js";

export type Html = ReturnType<typeof html>;

export function page(title: string, content: Html): Html {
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

/** Characters that show nothing, or that reorder their neighbours. */
const INVISIBLE = /((?![\t\n])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}\p{Default_Ignorable_Code_Point}\u2800])/u;

/** Other people's text, with a direction of its own, and with each invisible character replaced by its code. */
export function foreign(text: string): Html {
  const code = (character: string) => character.codePointAt(0)!.toString(16).toUpperCase().padStart(4, "0");
  const parts = text.split(INVISIBLE).map((part, index) => (index % 2 ? html`<mark>U+${code(part)}</mark>` : part));
  return html`<bdi>${parts}</bdi>`;
}

const RESTART = html`<button type="button" class="restart">Start again</button>`;
const WHOSE = html`<p>Applicant: <bdi class="applicant"></bdi></p>`;

/** The cards of both pages, which a script shows. */
const cards = (device: "phone" | "computer"): Html =>
  html`<p class="card" id="asking" hidden>One moment, please.</p>
    <p class="card" id="waiting" hidden>Carry on in the tab that has just opened.</p>
    <p class="card" id="sending" hidden>Sending your details. Please keep this page open.</p>
    <div class="card good" id="approved" hidden>
      <b>Your loan is approved.</b>
      <p>Your bank confirmed your details.</p>
      ${WHOSE}
    </div>
    <div class="card bad" id="declined" hidden>
      <b>We can't offer you this loan.</b>
      <p>We couldn't match the account's holder with your name.</p>
      ${WHOSE}
    </div>
    <div class="card bad" id="declined_by_officer" hidden>
      <b>We can't offer you this loan.</b>
      <p>A loan officer has looked at your application.</p>
      ${WHOSE}
    </div>
    <div class="card" id="referred" hidden>
      <b>A loan officer will look at your application.</b>
      <p>The decision will show on this page.</p>
      ${WHOSE}
    </div>
    <div class="card" id="changed" hidden>
      <b>We have your details.</b>
      <p>Your bank has changed its site, so we need to look at that first. The decision will show on this page.</p>
      ${device === "phone" && RESTART}
    </div>
    <p class="card" id="again" hidden><b>We couldn't use the details that you shared.</b> Please confirm them again.</p>
    <p class="card" id="withdrawn" hidden><b>This application was withdrawn.</b> We won't use your details for it.</p>
    <p class="card" id="reported" hidden>
      <b>Thank you for telling us.</b> We'll look into it. No details from your bank were shared this time.
    </p>
    <p class="card" id="not_shared" hidden><b>Nothing was shared this time.</b> You can try again whenever you like.</p>
    <p class="card" id="not_installed" hidden>
      <b>This needs our browser extension.</b> <a href="/install">Add it</a>, then <a href="">reload this page</a>.
    </p>
    <p class="card" id="outdated" hidden>
      <b>Our extension needs an update.</b> <a href="/install">Update it</a>, then <a href="">reload this page</a>.
    </p>
    <p class="card" id="unsent" hidden>
      <b>We couldn't receive your details just now.</b> They will be sent when you <a href="">open this page again</a>.
    </p>
    <p class="card bad" id="expired" hidden>
      <b>The link no longer works.</b> A link works once, for 15 minutes. Get a new
      one${device === "computer" && " on your phone"}.
    </p>
    <p class="card bad" id="locked" hidden>
      <b>The code was wrong too often.</b> Get a new link${device === "computer" && " on your phone"}.
    </p>
    <p class="card bad" id="refused" hidden><b id="cause"></b></p>
    <p class="card bad" id="offline" hidden><b>You're offline.</b> Connect, then try again.</p>
    <p class="card bad" id="unanswered" hidden>
      <b>Our site didn't answer.</b> That may be your connection or ours. Please try again.
    </p>
    <p class="card bad" id="failed" hidden><b>Something went wrong on our side.</b> Please try again.</p>`;

function script(name: string): Html {
  return html`<script type="importmap">
      { "imports": { "blindnotary/page": "/blindnotary-page.js" } }
    </script>
    <script type="module" src="/${name}.js"></script>`;
}

/** The form holds what this customer `last` applied with. */
export function applyPage(
  { settings, banks, installers }: Site,
  customer: string,
  progress: Progress,
  last?: Application,
): Html {
  const isInStore = installers.some(({ browser, store }) => browser === "firefox" && store);
  const option = ({ title, template }: Bank, index: number): Html =>
    html`<option value="${index}" ${template === last?.template && "selected"}>${title}</option>`;
  return page(
    "Apply",
    html`<h1>Borrow up to $15,000</h1>
      <p>
        We only need to know that the account is yours, and has $5,000. We never see your login, and see your balance
        only if you choose to share statements.
      </p>
      <form
        id="application"
        class="card"
        autocomplete="off"
        data-progress="${JSON.stringify(progress)}"
        data-owner="${createHash("sha256").update(customer).digest("hex")}"
        data-in-store="${String(isInStore)}"
      >
        <label
          >Your name
          <input id="applicant" name="applicant" value="${last?.applicant ?? "Ann Archer"}" maxlength="100" required
        /></label>
        <label>
          Your bank
          <select id="bank" name="bank">
            ${banks.map(option)}
          </select>
        </label>
        <button disabled>Confirm with my bank</button>
      </form>
      <div id="outcomes" aria-live="polite">
        ${cards("phone")}
        <p class="card" id="unsupported" hidden>
          Apply here, then log in at your bank on a computer${settings.appScheme && " or in our app"}.
        </p>
        <div class="card" id="app" hidden>
          <b>Your application is saved.</b>
          <p><a id="open_app">Open our app</a> to log in at your bank. It then brings you back here.</p>
        </div>
        <p class="card bad" id="other_browser" hidden>
          <b>That application wasn't made in this browser, so we have deleted your details.</b> If someone sent you the
          link, they may be trying to borrow on your account. Otherwise, please apply here.
        </p>
        <div class="card" id="link" hidden>
          <b>Your application is saved.</b>
          <p>Open this link on your computer, in Chrome, Edge or Firefox. It works once, for 15 minutes.</p>
          <input id="address" aria-label="The link" readonly />
          <button id="send"></button>
          ${RESTART}
        </div>
        <form class="card" id="code" autocomplete="off" hidden>
          <label
            >Enter the code that your computer shows <input id="typed" inputmode="numeric" maxlength="12" required
          /></label>
          <p id="wrong" role="alert"></p>
          <button>Check the code</button>
          ${RESTART}
        </form>
        <div class="card" id="login" hidden>
          <b>Carry on at your computer.</b>
          <p>The decision will show here too.</p>
          ${RESTART}
        </div>
      </div>
      ${settings.appScheme && html`<button id="detour" form="application" disabled hidden>Continue in our app</button>`}
      ${script("apply")}`,
  );
}

export function continuePage(visit: Visit): Html {
  return page(
    "Finish your application",
    html`<h1>Finish your application</h1>
      <p>Carry on only if you have just applied for a loan on your own phone.</p>
      <div class="card" id="whose" data-visit="${JSON.stringify(visit)}" hidden>
        <b>This loan is for <bdi class="applicant"></bdi>.</b>
        <p>
          If that isn't you, or someone sent you this link, close this page. They may be trying to borrow on your
          account.
        </p>
      </div>
      <div id="outcomes" aria-live="polite">
        ${cards("computer")}
        <p class="card" id="unsupported" hidden>
          <b>This browser can't confirm with your bank.</b> Open this link on a computer, in Chrome, Edge or Firefox.
        </p>
        <div class="card" id="code" hidden>
          <b>Enter this code on your phone.</b>
          <p id="digits"></p>
          <p>Never tell it to anyone. We won't call or write to ask for it.</p>
        </div>
        <p class="card good" id="login" hidden><b>The code was right.</b> Now log in at your bank.</p>
      </div>
      <button id="start" hidden>Continue on this computer</button>
      <button id="confirm" hidden>Confirm with my bank</button>
      ${script("continue")}`,
  );
}

/** Without an `applicant`, the link has ended. */
export function detourPage(applicant?: string): Html {
  return page(
    "Confirm with your bank",
    html`<h1>Confirm with your bank</h1>
      <div class="card" id="whose" ${applicant === undefined && "hidden"}>
        <b>This loan is for <bdi>${applicant}</bdi>.</b>
        <p>Carry on only if you have just applied in this phone's browser.</p>
      </div>
      <div id="outcomes" aria-live="polite">
        ${cards("phone")}
        <p class="card" id="unsupported" hidden><b>This page works only in our app.</b></p>
        <div class="card" id="held" hidden>
          <b>Go back to your browser to finish.</b>
          <button id="back">Open my browser</button>
        </div>
      </div>
      <button id="confirm" hidden>Confirm with my bank</button>
      ${script("inapp")}`,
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

export function installPage(installers: Installer[]): Html {
  const card = ({ browser, label, store }: Installer) =>
    html`<article class="card">
      <b>${label}${!store && ", on a computer"}</b>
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
      <p>
        Then go back to your application, and reload it. On a phone, you can
        <a href="/">finish on a computer</a> instead.
      </p>`,
  );
}
