# One flow, for the extension and for apps

## The problem

The extension's TypeScript decided what to ask, which requests are the bank's, how a login is known again, whose fault a failure is and what the review shows. An app would have needed a second copy, and Kotlin and Swift a third and a fourth. Only a real browser on a real clock could test any of it, and one such test failed by chance on a slower machine.

## Options

| Option | Verdict |
|---|---|
| Share the TypeScript as a package | Serves React Native, but no native app, and leaves login identity in two languages |
| A Rust machine whose actions include "prove", for each host to carry out | Every host would wire the counts, the preview and cancelling again. Reports would have to be parsed back from JSON, so a host could hand the machine a review that isn't the proof's |
| The machine, and a Rust driver that joins it to the client | **Chosen.** A host never sees a login's values, a capture, or a proof that wasn't shared. What is left for a runtime is a clock, timers, and holding its sockets |
| The same, with the socket guards as a wrapper of the client's `Platform` | Not built. A held write must also not count as a relay's silence, which only the transport knows. So a native runtime has to hold its own sockets |

Screens are blocks of styled text, and not one type for each screen. A host then has one drawing function for each of seven blocks, and no words. Templates of version 3 arrived while this was being built, and changed no screen code in the extension.

The machine is given the wall clock and timers by id. A monotonic clock stops while a phone sleeps, so a POST from before the sleep would have counted as just made.

A change of network cancels nothing. A connection often survives one, and cancelling after the key exchange costs one of the login's three sessions. The machine only notes the change, and starts again if the proof then fails.

## Counting under every hidden value

[The bug](bugs/count-misses-a-login-beside-a-cookie.md) came from choosing which values are the login. The fix is not to choose. Three things went wrong on the way:

- **A customer's number passed a count on.** After a frozen relay had spent one login, the old browser tests found the same customer's next login refused. The template's link is now left out if it stands only in paths and a page repeats it.
- **Flags are the same at many banks.** A value under 12 characters that isn't a credential is hashed with its site.
- **Four bits fill up.** With 80 tracking cookies every one of the 16 prefixes is on disk, so after a restart no credential could ever be new, and logging in afresh cleared nothing. Such rows are marked, and don't decide whether a credential is new.

What it costs: a tracking cookie that never changes carries a day's losses from one login to the next, as a device's cookie already did. At the limit the borrower is told once to log in afresh. Telling two logins apart still goes by the credentials alone, or a cookie that rolls would end "Use another login" at once.

## Wrong guesses

The old browser tests ran against the new extension before any was deleted. Besides the first point above, they found:

- Dialling a relay ahead asked the flow whether it may, from within the flow's own call. A lock can't be taken twice in WebAssembly.
- "The host opened it" and "nobody is named" aren't the same initiator. Chromium marks the extension's own navigation `cross-site`, which is also how a sandboxed document is known in Firefox. So a request has `byHost`.

The simulation found that cookies must be no older than the requests that they are judged with.

## Where each browser test went

Names with `::` are under `crates/flow/src/tests`, on a simulated clock. *Prover* is `crates/cli/tests/prove/flow`, with the real client and fleet. *Client* is the client's own machine, on its simulated clock. *Node* is `web/test/flow.test.ts`, with the package and no browser. A test that isn't listed is still in its file.

| Was | Is |
|---|---|
| **applications:** consent shows the lender's value; a value beyond the range | `asks::consent_shows_the_lenders_value_…`; story "the lender's own value …" |
| a token that the bank hands out | Prover, same name |
| **failures:** a code that may be a token; a bank's text stays text | One browser test; `reviews::a_code_…`; Prover `a_code_…` |
| the notaries are down; the relay is down | Node "… are down, and then aren't"; `troubles::a_passing_failure_…` |
| a second fleet's only notary is busy | Client `a_fleet_that_is_down_or_stays_full_…`; `troubles::a_passing_failure_…`; Node "both of an ask's fleets vouch" |
| the relay hangs | Client `the_only_relays_failure_is_never_the_banks`; `troubles::a_passing_failure_…` |
| a relay that is down, hung or freezing gives way (3) | Client `a_relay_that_is_down_hung_or_freezes_gives_way_to_the_next` |
| the relay doesn't allow the bank; the extension is older; the ticket has expired | Node, one test each; `troubles::a_failure_that_no_retry_mends_…` |
| the ask has expired | `asks::an_ask_expires_…` |
| the login lapses; 503; 429; a page that is gone; maintenance (2) | Prover `each_answer_in_place_of_the_page_…`; `troubles::what_the_bank_gives_this_device_…` |
| the bank ties a login to one address | Prover `a_bank_that_accepts_the_login_only_…`; `troubles::only_two_refusals_…` |
| a new login's token isn't sent with the last customer | `logins::another_login_must_be_new_…` |
| two accounts fit, without `any` | Prover `two_accounts_fit_…` |
| a list that goes on | Prover and `troubles`, same name |
| a changed page is reported only if the borrower chooses | `troubles::a_failure_is_reported_only_…`; ledgerlight "a failure that the borrower reports …" |
| whether a report is offered | Prover `neither_a_report_nor_the_traffic_…`; `troubles::nobody_else_can_tell_…` |
| a one-time token (2); the bank's own form; both known issues | Prover, same names. The host there drops a closing `&` as browsers do |
| a cookie that is set before the login | `logins::a_cookie_that_is_set_…`, `logins::the_borrowers_word_…` |
| **hostile:** the ticket key can't aim it | `asks::the_ticket_key_…`, `asks::a_changed_or_malformed_ask_…` |
| a POST needs to be repeatable; a header's or cookie's hole | `asks`, same names |
| a token can't be moved (4); a response's value can't be carried away; a busy page | `reports`, same names |
| a POST without a part of the query | `reports::any_other_post_isnt_sent` |
| a response can't change a value in the POST | Prover, same name |
| an ask can't name the bank, or another host (4) | Node, same names; `asks::only_the_fleets_sites_…`; one browser test for the manifest's sites |
| no template can show the response, a cookie or a token | `asks::no_template_can_show_…`; Prover `no_template_can_show_an_echoed_login` |
| the relay can't tell too little money from a change of mind | Prover `neither_a_report_nor_the_traffic_…`; `troubles::nobody_else_can_tell_…`. The page's half stays |
| one login loses at most three sessions | Prover `one_login_loses_…`; Client `a_resumed_count_allows_exactly_…`; `counts::a_count_outlives_its_flow_…`; counts.test.ts for a closed tab |
| a cookie that never changes | `counts::a_value_that_never_changes_…` |
| the count of a PIN (3) | `counts::the_count_of_a_pin_…`; counts.test.ts for the disk and a restart |
| **ready:** the handshake is done when a login is submitted | `reports::only_the_banks_own_submission_…`; Client `an_early_handshakes_session_carries_the_request` |
| a page that submits without end | Client `a_form_that_is_submitted_without_end_…` |
| a new ask ends the tab during a handshake (3), which tried up to three times | `counts::a_handshake_that_is_open_…`; Client `a_resumed_count_allows_exactly_…` |
| an early loss isn't paid off by another cookie or a content script | `counts::a_handshake_that_is_open_…`; counts.test.ts |
| counts are deleted (2) | counts.test.ts; `counts::a_count_lasts_a_day_…` |
| no handshake goes on until its count is stored, which slept for 3 s | Node "an early handshake sends nothing …", and counts.test.ts "… only once that is committed". Both check an order |
| a count that is slow to store | Client `a_slow_bank_behind_a_relay_that_beats_…` |
| a press on the preview; the review comes before the proof | `reviews::a_press_on_the_preview_…`, `share_gives_only_…`, `a_proof_shows_what_its_preview_did_…`; `walks` |

The lender's page keeps its browser tests, since they are of its own files, storage and drops. They move the page's clock, and wait for none.

With the machine's load near 60 on 32 cores, the 86 simulated tests take 1.3 s and the prover's 15 take 3 s. Chromium's lane of 86 tests takes 119 s, and Firefox's of 87 takes 151 s. Half of each is the lender's page.
