# The faults of 0.4.0, tried again for 0.5.0

Models found these cases in 0.4.0. Another model read each test that is named here, to see that it covers the case and its honest twin. *Run* means that it also repeated the case with real processes on loopback, under a template of version 3 where the case needs one. *New* marks a test that was written for this. Tests in quotes are in `web/test`, and were read but not run. *Old* marks a test of the formats that stored proofs and captures use.

**Three wrong verdicts had come back.** They had been fixed for templates of version 2, and those tests went on passing against the frozen readers. So the first guess, that a test with the right name settles a case, was wrong. Porting them showed two causes:

- A draft made a list of rows of any array around a field. In `["a", balance, limit]`, or in Nuxt's payload, the borrower could then pick the limit.
- A name or a text with an id got only its own element as its row, without the words beside it.

Both are now questions. Reading every array of plain values by position was rejected, since a list of holders looks the same. So was a question that `--free rest` answers. Asking about every list would add a question to nearly every draft, and wasn't built. Two cases were fixed later: a draft now asks about items that nothing held tells apart, and holds indices even if its author frees them. Another model repeated both with `template draft` and `template try` on saved pages.

| Case | Test | State |
|---|---|---|
| **The log and the fleet** | | |
| Two of five disks go back in a power cut, entries are lost, and the fifth erases them | `two_disks_that_go_back_in_any_way_wait_for_the_seat_that_holds_what_they_lack`, `a_seat_that_was_declared_gone_keeps_its_last_entries_and_raises_the_alarm`. Run: the log waited, and lost none of three | Fixed |
| Four hosts from before a restore serve the earlier history | `four_earlier_hosts_that_hear_nothing_of_a_restore_wait_and_four_restored_ones_can_go_on`, `no_command_notary_or_relay_that_has_seen_a_restore_follows_the_hosts_from_before_it` | Fixed. All five still serve a caller who never saw the restore |
| A host from an abandoned restore, whose clock was ahead, halts the log | `a_host_from_an_abandoned_restore_is_turned_away_by_the_one_that_followed` | Fixed |
| Clocks that were ahead, a restore and a retirement void an honest proof | `former_replicas_stay_dated_by_a_proof_that_the_log_has_lost_since`, `recovering_a_proof_that_the_log_lost_unseen_moves_the_dates_of_former_replicas` | Fixed, by `log recover` |
| Three seats can't become five | `three_seats_become_five_and_three_again_under_load_and_every_notary_follows` | Fixed |
| Syncs of 1.6 s halt the log | `a_running_log_goes_on_though_syncs_take_two_seconds`. Run: nine of nine proofs, in up to 7.9 s at 2.2 s a sync | Fixed |
| 5,000 notaries that seek a leader prevent its election | New: `a_replica_that_cannot_lead_holds_a_seekers_poll_for_a_second`. Run: one election, and a longest wait of 1.1 s | Fixed |
| Each retirement sends all earlier ones to every notary | New: `a_poll_brings_only_the_revocations_that_its_caller_lacks`. Run: under 1 kB after 2,000 | Fixed |
| With a tenth too many borrowers, the refused ones wait longest | `a_tenth_too_many_are_served_nearly_oldest_first`, in the simulation only | Fixed within a tenant |
| Enrolled notaries that are switched off slow every borrower | `a_fleet_grows_from_3_to_20_and_back_under_load_without_the_root_key_or_a_failure`, in which a list has only those that run | Fixed |
| A recorded history under faults | It showed no fault in 0.4.0. [The check of the promises](promises-checked.md) takes its place | Not repeated here |
| **Wrong verdicts** | | |
| A JSON table's columns move, and another column meets the bound | New: `an_item_that_only_its_position_explains_is_a_row_only_on_the_authors_word`, `a_table_of_arrays_gives_any_row_and_only_one_column`, `held_columns_of_json_cannot_change_places`. Run | Came back. Fixed |
| The same, where each cell is an object with several keys | New: `items_that_nothing_held_tells_apart_are_rows_only_on_the_authors_word` | Fixed. A limit passes only if the author answers that the cells are rows of one kind |
| In Nuxt's payload, a limit stands at the index of the author's balance | New: `a_limit_at_the_index_of_the_authors_balance_is_no_balance`, `a_limit_is_no_balance_though_the_author_frees_the_indices` | Came back. Fixed. A customer whose indices differ is refused, which is a known issue |
| "No longer employed" equals "employed", and a payee passes for the holder | New: `words_around_any_field_of_html_are_asked_about_and_held`. For a second loan in default, `a_list_of_all_rows_leaves_none_out`. Old: `every_field_of_html_needs_a_pattern` | Came back for names and texts. Fixed |
| A draft takes "3 months" for the number of rows | New: `a_period_that_equals_the_number_of_rows_is_asked_about_and_held`. Markup has no counts now | Fixed |
| Freeing one item lifts the rule for its whole list | Old: `no_decision_lifts_another`. A shape can't say both | Fixed |
| A filter in another case or with other accents proves "no bets" | New: `a_word_that_the_author_spelled_otherwise_hides_no_bet`. Old: `a_filter_must_be_able_to_match` | Fixed |
| A fatal error after the JSON stays hidden, or a script gives it to another variable | `an_error_after_the_json_is_not_hidden`, `json_goes_on_inside_a_script` | Fixed |
| A page that is full proves a total | `a_full_page_proves_no_total` | Fixed |
| An account that is listed twice counts twice | `one_account_listed_twice_counts_once` | Fixed |
| `false` or a dash passes for the holder | `a_placeholder_does_not_pass_for_a_holder` | Fixed |
| A CSV that breaks off in an amount is valid under `--url` | `a_body_that_only_the_close_ends_is_only_genuine` | Fixed |
| A number is valid without its sign or currency | `a_part_of_a_page_is_only_genuine_without_a_template_of_version_2` | Fixed |
| A cache that adds no header serves an old balance | `a_proof_is_valid_only_if_it_is_fresh_bound_pinned_and_of_the_lenders_template`. Old: `a_page_is_as_old_as_it_lets_a_cache_keep_it` | Fixed |
| Another `+json` type or another language passes | `a_head_is_held_to_its_status_type_and_headers`, `pages_are_read_exactly_if_all_their_new_names_are_ignored`. Old: `the_type_is_exact_and_the_language_is_decided` | Fixed |
| A sandbox has the bank's wildcard name and its own key | `a_draft_pins_the_key_of_a_certificate_that_has_only_a_wildcard`. Old: `a_host_that_only_a_wildcard_names_needs_its_key_pinned` | Fixed |
| A key that is twice in a query is sent with one value | `a_key_that_comes_twice_in_a_query_is_sent_as_it_was_pasted_or_not_at_all`, `a_cookie_that_comes_twice_is_sent_with_both_values_in_their_order` | Fixed |
| Authorities that Mozilla has removed are trusted | `the_authorities_that_mozilla_removed_in_2026_vouch_for_no_later_session`. `.ci/roots` passed | Fixed |
| `--crl` skips a list in an unknown encoding | `a_list_in_any_other_form_is_an_error_that_names_its_line` | Fixed |
| The lender's page forgets such a list in the wrong box | "a file of an unknown form that leaves a box holds back the verdict" | Fixed |
| **Leaks** | | |
| Optional tests spell out a login that the page repeats | `a_secret_is_neither_shown_tested_nor_named`. Old: `no_test_may_look_at_the_login` | Fixed. A template can still confirm a guess, which is a known issue |
| A filter tests a guess at a hidden value, unasked | `each_test_and_each_shown_text_needs_consent`. Old: `an_optional_test_needs_consent_whatever_its_outcome` | Fixed |
| A short token is shown as text | `each_test_and_each_shown_text_needs_consent`. Old: `free_text_needs_consent_however_short` | Fixed |
| A row that fails a test shows an escape | `a_failed_row_shows_no_escape`, `what_a_failed_row_shows_needs_consent` | Fixed. Without a template, by consent |
| Lengths give away hidden flags and an amount's size | `hidden_flags_do_not_show_by_length` | Fixed under a template |
| A proof of a name shows styles, attributes and headers | `a_proof_of_a_name_shows_no_markup`, `a_proof_of_a_name_shows_no_other_text_and_no_headers`, `the_markup_and_the_headers_around_a_name_need_consent` | Fixed. Without a template, by consent |
| A login in the path shows once the request has a cookie | `a_login_in_the_path_is_refused_whatever_else_the_request_has` | Fixed |
| A shown hole takes a card's code | `typing_a_date_is_consent_to_show_it_and_typing_anything_else_is_not`. Old: `a_shown_hole_needs_consent_whatever_it_is_called` | Fixed |
| A shown request's body has the password | `a_shown_request_body_keeps_its_secrets` | Fixed |
| A page that is shown whole has a long token | `a_token_in_a_whole_page_needs_consent_and_one_that_was_sent_is_refused` | Fixed |
| `--allow` lets a token go to a sibling host | `a_name_covers_what_is_under_it_and_never_a_sibling` | Fixed |
| A draft keeps its author's password | `a_value_and_its_name_enter_a_draft_only_on_the_authors_word`, `a_text_planted_in_one_request_never_reaches_the_file_unasked` | Fixed |
| A trial copies the author's login from the page | `a_text_planted_in_one_sample_never_reaches_the_template_unasked`, `a_trial_takes_no_login_for_two_customers_and_warns_of_one_in_the_file` | Fixed |
| A PIN under an innocent name may lose three sessions | `a_short_hidden_value_allows_one_session_whatever_its_name`, `a_short_secret_gets_one_failed_session_and_a_short_setting_does_not_make_one` | Fixed |
| That count starts anew with each process | `a_pin_is_sent_once_and_the_cookie_beside_it_may_go_on`, `a_login_keeps_its_count_in_the_next_process` | Fixed, with `--budget` |
| The extension's stored count confirms a guess | `the_count_of_a_pin_is_kept_at_every_site_and_cant_confirm_a_guess` | Fixed |
| **Honest borrowers who were refused** | | |
| A cookie has an accent, a space, a comma or JSON | `a_cookie_may_have_accents_and_with_its_authors_word_spaces_commas_and_json` | Fixed |
| The login is in `;jsessionid=` | `a_login_may_stand_after_a_semicolon_in_the_path` | Fixed |
| The login is in JSON inside a string | `a_login_may_stand_in_json_inside_a_string` | Fixed |
| A response's header names the owner | `a_header_can_name_the_owner` | Fixed |
| Several fields come from one picked row | `the_fields_of_a_picked_row_are_of_that_one_row`, `several_rows_are_shown_each_with_all_its_fields` | Fixed |
| The bank allows one call a minute | `a_bank_that_allows_one_call_a_minute_is_asked_no_further` | Fixed |
| React streams the balance in a hidden element | `streamed_parts_and_hidden_tabs_are_read` | Fixed |
| The page is XML | `xml_has_namespaces_cdata_and_empty_elements` | Fixed |
| The value is in the data that Next.js pushes from scripts | New: `known_issue_json_after_a_rows_number_in_a_string_can_be_read`. Run | **Still shows** |
| The server compresses though it was asked not to | `a_gzipped_body_is_disclosed_whole_or_not_at_all`, `a_response_that_is_cut_compressed_or_framed_two_ways_is_refused` | **Still shows,** by design |
| **Outside formats and libraries** | | |
| s2n and BoringSSL give a session id, which is taken for a cache | `a_server_that_caches_tls_12_sessions_gets_tls_13_if_it_has_that`. Neither server was run | **Still shows,** [by design](dialling-at-admission.md#s2ns-session-id) |
| A server has TLS 1.3 only with AES-256 | `a_server_that_will_not_do_is_explained`. Run | **Still shows** |
| A server that ignores ALPN is refused by default | `a_server_that_never_agreed_to_http_is_refused_unless_the_lender_allows_it` | **Still shows,** by design |
| EncryptedExtensions may carry any offered extension | New: `known_issue_encrypted_extensions_cannot_carry_one_that_belongs_in_a_hello` | **Still shows,** with no known harm |
| A response's freshness, text after JSON, and `+json` types | Under wrong verdicts, above | Fixed |
| The departures from the RFCs lack the marker behind a POST | It has now been added | Fixed |
| A line break before the status costs 60 s in TLS 1.3, and is called silence | New: `a_line_break_before_the_status_is_not_taken_for_silence`. Run: refused for that reason in 0.6 s | Fixed |
| A response has both a length and chunks | `framing_follows_rfc_9112`. Run | No fault |
| JSONPath with stray blanks is accepted | New: `known_issue_a_name_with_a_blank_needs_quotes_in_a_filter`. Run | **Still shows.** Selectors are frozen |
| A restore keeps the log's origin, and changes tiles that are `immutable` | `a_restored_log_has_a_new_origin_and_new_addresses_and_the_first_days_trust_verifies_its_proofs` | Both fixed |
| A checkpoint has a changing quorum's signatures, which a follower with one key can't use | `the_printed_keys_verify_the_served_checkpoint` finds two of three | **Still shows** |
| Nothing feeds an outside witness | None. Read | **Still shows** |
| One replica's checkpoint is ahead of another's tiles | None. Not repeated | **Still shows,** for all that is known |
| openraft's `allow_log_reversion` is on, `save_vote` can return early, and a damaged batch reads as nothing | The first two were read. [The version is now pinned](../docs/spec/log-recovery.md) | **All still show,** by design |
| Firefox's first-party isolation hides the cookies | "first-party isolation doesn't hide the bank's cookie" | Fixed. The borrower may have to press "I've logged in" |
| Mozilla has quarantined the bank's site | `a_bank_that_the_browser_hides_from_the_extension_is_named`, with no browser | Fixed |
| An ask's type is `application/ask+jwt` | `every_spelling_of_an_asks_type_makes_an_ask_and_no_ticket` | Fixed |
| `/metrics` is always OpenMetrics | `.ci/alerts` gives it to `promtool` | Fixed |
| A template was saved with combining accents | `a_word_that_the_author_spelled_otherwise_hides_no_bet` | Fixed |
| `trust.json` refuses a time with an offset, and says so | `a_trust_file_is_read_strictly` | **Still shows,** by design |
| A usage error repeats a pasted cookie, or gives no advice on curl's flags | `a_usage_error_gives_advice_and_never_repeats_a_pasted_login`, `the_word_curl_and_a_cookie_file_still_serve_as_values` | Both fixed |
| The folder of a linked `data_dir` isn't synced | `the_folder_of_each_link_on_the_way_to_a_data_folder_is_synced`, which checks only the list of folders | Fixed |
| `log list` fails by chance beside replicas of 0.3.0 | `a_replica_from_before_the_last_release_is_not_read` | Gone, since those are always refused |
| The example shows no decision without its cookie | "a proof is uploaded again if the back end is away when it is shared" | Fixed |
| `--allow 'GET HOST/PATH'` covers any query | `a_get_is_sent_only_if_the_borrower_made_it_or_allows_it` | Fixed |
| `allow_unreadable_date` passes a cache's hit | Old: `a_cache_that_reports_no_visit_to_the_server_leaves_the_age_unknown`. Run | Fixed |
| Money that moves between two fetches counts twice | Old: `money_that_moves_within_the_window_gives_the_same_pages_as_money_that_stays` | **Still shows,** and has no fix |
| **Screens** | | |
| Applying again undoes an officer's decline | "only an officer undoes an officer's decline" | Fixed |
| The lender sees that there is a second account | "of two accounts, the one that meets the condition is proved". For HTML, `a_proof_of_a_name_shows_no_markup` | Fixed |
| A reload forgets a revocation | "a reload forgets no trust file and no list" | Fixed |
| The fleet's page stays green when its server stops | "the page fits, and withdraws its figures" | Fixed |
| On a phone the button does nothing, or a desktop's steps are given | "without the extension, the page offers it, or a desktop on a phone", "a borrower applies on her phone" | Both fixed |
| A proof is dropped if the back end is away | "a proof is uploaded again", "a borrower applies on her phone" | Fixed |
| A second application waits for ever | "a decision keeps why it was referred", "a page that withdraws its ask closes the extension's tab" | Fixed |
| A blank name, a second officer and a reloaded tab get wrong messages | "a borrower applies on her phone", "a decision keeps why it was referred", `a_page_that_closes_or_withdraws_ends_the_flow_and_a_reload_is_called_one` | Fixed |
| A decision erases the reason for its referral | "a decision keeps why it was referred" | Fixed |
| A proof's age stands still | "a proof's age moves on" | Fixed |
| The fleet's page is cut off, and names no dead relay | "the page fits, and withdraws its figures", `the_fleets_page_is_green_only_while_every_enrolled_node_is_well` | Fixed |
| **A marketplace's trial** | | |
| Drafts refuse honest borrowers after small changes | `what_two_samples_cannot_show_refuses_no_honest_customer`, `a_table_takes_other_customers_and_any_change_outside_its_rows`. Run: a flag, a greeting, a badge, a logo and a banner all passed | Fixed. A new key gives `changed` |
| The extension can't report a new key, lists a PDF as codes, and calls a paged list too little | `a_new_key_is_named_with_consent_and_an_amendment_makes_the_same_proof_valid`, "a page of another shape is reported", "a PDF is reviewed as one document", `a_list_that_goes_on_isnt_called_too_little_money` | Fixed |
| Income lies on several pages, and needs dates and prefixes | `income_over_three_pages_is_proved_and_verified`, `a_borrower_is_told_that_they_fall_short_only_at_the_lists_end` | Fixed |
| A bot check's cookie is dropped in silence | `a_bot_checks_cookie_and_the_borrowers_user_agent_go_with_linked_requests` | Fixed |
| A front end admits only browsers, and the login is blamed | `a_server_that_lets_only_browsers_in_is_told_from_one_that_refuses_a_login`. Run, with four rules of HAProxy's | The message is fixed. **There is still no proof** |
| Tabs, closed `details`, XML, CSV, and a host for each employer | `streamed_parts_and_hidden_tabs_are_read`, `the_title_line_is_held_and_no_row_hides_in_a_cell`, `a_lender_names_the_employers_host_and_the_login_goes_to_no_other` | Fixed |
| A response of the type `text/x-component` | Run: one row is proved behind a `guard` | **Still shows** with several rows |
| A redirect's refusal advises `-L`, which a template can't have | New: `a_redirect_is_answered_with_advice_that_a_template_can_follow`. Run | Still showed. Fixed |
| Java can't call the jar | `bindings/kotlin/JavaTest.java` | Fixed |
| A draft keeps its author's User-Agent | `a_cookie_or_a_header_is_left_out_unless_the_author_names_it`. Run: held, it fails for the second customer. As a hole, it proves a third | Fixed |
| A POST asks for a longer period than the bank's page | `a_body_of_the_templates_own_needs_a_tick_and_the_pages_post_to_that_address` | Fixed |
| A request has a token that works once | `a_one_time_token_that_the_banks_page_has_spent_is_fetched_anew`, `known_issue_a_post_with_a_one_time_token_can_be_proved` | Fixed for a GET. **Still shows** for a POST |
