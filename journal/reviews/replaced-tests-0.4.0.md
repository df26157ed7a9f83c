# Tests that were replaced for release 0.4.0

A failing test's limits, timing, workload or seed may not be changed to make it pass, and a test that is itself wrong
is replaced by one as strict. So a model that didn't write the change read the tests and checkers that were changed or
deleted between `9107858` and `3555993`. It compiled and ran nothing. Of 1,289 tests, 11 were renamed or deleted, and
132 had a line changed or removed. A second model then restored what it could, ran those tests, and checked the
replacement in `05dc0da`. The tables say how each test stands after that.

## Weaker than before

| Test | What was lost |
|---|---|
| `a_flood_keeps_a_link_of_any_rate_full…` | Its limit of 5 s and its start at second 40 are back. An evicted session's wait isn't counted, so since this review it also asserts that none is evicted in that span |
| `a_thousand_notaries_lose…` | Its p99 of 3.5 s is back, over a model that was fitted anew. Some changes are harsher, but a borrower's own time fell from 340 to 220 ms, and an election ends with the first receipts. [Real machines](../backlogs.md#at-the-final-code) missed that limit by 0.13 s |

## Still weaker than in release 0.2.0

| Test | What is missing |
|---|---|
| The fault tester's limit for borrowers whom another region serves | It is 10 s. The old 5 s have a test that is expected to fail |

[loosened-tests.md](../bugs/loosened-tests.md) has the tests that 0.3.0 loosened after a failure.

## Loosened, and since restored

| Test | How it stands |
|---|---|
| The fault tester's check that a share follows its commitment | It [covers templates of several sessions](../bugs/order-unchecked-in-several-sessions.md) again. A mixed run with kills and storms had 12 of those, and kept the promise |
| `each_kind_of_search_keeps_its_price` | Its prices rose for the older editions too, and a real proof of 0.3.0 was then refused. Those editions [now have a higher limit](../bugs/stored-proof-over-the-new-limit.md), and that proof opens |
| `a_plan_charges_for_each_byte…` | It demands equality again, over 512 bytes, where the roundings cancel |
| `a_crowded_region_is_left…` | It follows a borrower through two refusals again, and back to its own region |
| "counts are deleted when their day is over" | It has both an open tab and an extension that is never used again |
| Three tests in `ready.test.ts` and two in `package.test.ts`, which count sessions with one notary, since a busy machine rightly adds a spare | With two notaries, the bound on a login's losses is tested in browsers again. The exact count of sessions is tested in the library, on the test's clock, by `a_second_notary_adds_no_session…`. Only a needless spare that a browser's own timing causes would go unseen |
| `a_slow_notary_is_left_for_a_faster_one…` | It checks the name `notary_slow` again, and `a_success_advises_a_new_login…` checks the command's advice |
| `a_borrower_whose_own_link_is_slow…` | The link stays slow until the last 100 KB |
| `the_log_does_not_go_on_without_an_entry_that_only_a_learner_has_kept` | It demands a halt again |
| The tests in `cli/tests/revoke.rs` | They wait until a replica serves, and judge one run of the command |
| `tidy_html_is_read_as_html5ever_reads_it` | It reads as an auditor only where an id is repeated. So does `no_answer_differs_from_chromiums` |
| `one_challenge_covers_every_session` | It splices each of the two sessions |
| The random tokens in `proof/src/codes.rs` | The row for 27 digits is back |

## As strict, or stricter

| Test | Why |
|---|---|
| The fault tester's checkers | No limit was raised. They now also judge each failure's advice, the waits of POSTs and every node's readiness at the end, and need a shared and a ready session in a mixed load. Its borrowers wait 60 s for room, as the product's do, under the same limits |
| The log's simulation | It has the same seeds and limits, with more faults and cases, so each seed draws another run. It no longer avoids a seat that moves. Its observer ignores a status that spans a restart |
| `a_browsers_copy_arrives_as_it_was_meant`, changed in `05dc0da` | It compares the same three requests with curl's, and all three still end in a proof. With `--path-as-is` it first asserts a refusal, which is right: the request has no other login, so the hidden `savings` may be one, and the whole page is shown with "Harbor Savings" in it. The consent names only that value, and the other two cases get none |
| `one_of_three_unrepeatable_requests…` | It [passed without its fix](../bugs/three-posts-miss-the-window.md), and now has a limit that catches that |
| The rig's `pause` | It waits until every thread has stopped |
| `full_links_stay_full…` | The flooding tenant waits where it used to fail, and the test demands that wait. Small tenants' waits now have bounds |
| `low_priority_stays_off_a_link…`, `borrowers_who_are_slow_by_themselves…` | A stricter rule, and a further assertion |
| `a_time_limit_advises_by_how_far_the_proof_got` | It takes a longer limit only if the request never left, and the advice is judged as before |
| `a_notary_link_cut_at_any_turn…` | A takeover before the cut no longer ends the search early |
| `a_notary_with_another_time…`, `a_server_that_hangs_up…`, `a_session_that_is_being_prepared…`, `three_notaries_get_one_attempt_each…` | The same claims, through the library and on the test's clock. Other tests check the command's report |
| `a_spare_takes_over_from_a_notary_that_stays_silent` | The switch must come between 700 and 900 ms, a window as narrow as the old one |
| `one_tenant_cannot_take_the_last_seats…` | It reads all its connections at once, and expects the same of each |
| `a_lost_relay_counts_if_it_first_planted_a_record` | [Its rig was wrong](../bugs/planted-record-test-failed.md), and its assertions are unchanged |
| "neither the page nor its relay can tell too little money…" | It leaves out the relay's connections before the first fetch, which vary with timing and can't depend on the balance. It now compares the fetches too, with one notary |
| `a_seat_that_has_just_stopped…` | It waits for the harmless half of its claim, and asserts the other half at every look |
| `adopt_says_how_far_the_copy_goes` | The count must still be exactly the next entry's index |
| `an_old_disk_does_not_help_to_forget_an_entry`, and the simulation's old disks | A plain copy is now noticed, so they roll back the whole disk |
| `a_second_attestation_is_found…`, `a_proof_is_checked_against_the_live_log` | Every old assertion, and more |
| The scrub, cut bodies from Caddy, names that can't be resolved, stale pages, a node's files and log lines | More cases, or a narrower exception |
| The comparisons with curl | Moved to `real_curl.rs`, which `.ci/interop` runs |
| The example's tests of names and markup | Moved to `decisions.test.ts` and `failures.test.ts`, with every old case of names |
| Closing a tab in the browsers' tests | It asks until the tab is gone, [since Chromium can drop the request](../bugs/browser-tests-hang.md) |

## Changed with the product's rule

| Tests | The new rule |
|---|---|
| Bounds and links under version 1 or `--url`, stored proofs among them | They need `--allow-v1-template`. The refusal without it is tested |
| Codes, logins, drafts, lower bounds on sums, cut fragments | More is refused, or left to the author. `a_payments_memo_may_have_a_random_reference` gave way to `no_key_and_no_row_vouches_for_a_code` |
| Markers, and `a_stream_that_is_cut_anywhere_is_refused` | A lone page that is whole needs no answer to the marker. Pages that the answer filled are tested |
| The budget of sessions | A login runs two at once, where it ran three |
| Shared sessions, and the benchmark's `--template 3` | Pages that look alike take a session each, so its limit is 12 MB. `--template 2` was added under the old 9 MB |
| `shared_sessions_that_come_apart…` | Such a template shares no session, which `a_template_that_needs_several_notaries_shares_no_session` tests |
| Real servers | One that caches TLS 1.2 sessions gets TLS 1.3. Its TLS 1.2 is still tested, and so is the refusal of one whose TLS 1.3 lacks AES-128-GCM |
| `a_refused_revocation_keeps_no_other_out…`, `a_registration_without_an_answer…` | `revoke` succeeds once the key is shut out, and a notary asks the leader before it obeys |
| The fault `upgrade` no longer offers a kind of entry that the previous release can't read | There is none to offer: 0.2.0, 0.3.0 and this release have the same six kinds. The check must return with the next new kind. That a new request is refused under an older leader is tested in `cli/tests/revoke.rs` |
| Deleted, and never released: version 1's guesses at paging, labels and references, packed entries, and copying from followers | That code was removed |

## Known issues

Each `known_issue_` test runs, and expects a message of its own.

| Test | Remark |
|---|---|
| `known_issue_keys_of_replaced_replicas_add_up_to_a_quorum`, since narrowed to `known_issue_retired_keys_and_one_in_use_add_up_to_a_quorum` | It now retires the old keys, and lets them sign for a later session. A time in each retirement would change its outcome |
| `known_issue_a_floods_first_sessions_overfill_a_narrow_link` | Its link had gone from 100 to 60 Mbit/s. Since this review it covers 20 to 250, under the same limit |
| `known_issue_a_fragment_can_be_cut…` | An honest page has the same bytes, so only refusing such fragments would change it |

Those of [the README's known issues](../../README.md#known-issues) that have no such test say so.

## The last fixes

Three models that tested the last fixes, and wrote none of them, read the tests that those had replaced.

| Tests | Verdict |
|---|---|
| Typed tokens and GETs, the unusual cookie, the frozen relay, escapes and references, clones, clocks | Stricter |
| `one_backup_of_five_waits…` and `a_backup_with_its_seats_earlier_id…` | Rightly changed. They demanded a recovery that can lose an entry, and now demand less availability |
| The PIN under an innocent name | Rightly changed. Its old case, with a shown body, is now asserted the other way |
| The fixture's cookie, stored proofs under `--url`, two tests of the lender's page | Rightly changed with the rule, though the page's tests don't assert the new refusal |
| The mutant `heir-is-no-witness` | Coarser, so slightly weaker |

A fourth read the later changes. It found `no_list_of_a_bundle_is_skipped` and `a_killed_or_paused_notary_is_replaced` as strict as before, and
the clocks' tests stricter. `a_replica_leaves_only_for_a_quorum_that_serves` had demanded a bug, and was rightly changed.

Three more models each read changed tests that they hadn't written.

| Test | What they found |
|---|---|
| "a new ask ends the tab…" | Our first form was looser, and was [replaced](../bugs/browser-test-leaves-a-tab.md). The exact count is now demanded of one login in three, and the limit of each |
| The browser tests that now wait for the finished proof | They no longer covered a press on the preview, which has its own test since |
| `no_claim_or_term_of_a_stolen_key_outlasts_the_thief` | The same final checks. Its thief may now ask again, where the first request had to be answered |
| The known issue of a frozen leader on slow disks | It shows on one of ten seeds, where it was the first |
| The mistaken adoption, 800 ms syncs, headings under `any`, a proof dated ahead | As strict, or stricter |
| The fault tester since 0.3.0 | No limit, workload or seed was loosened in its checks and loads |
