# The prover fetched one account and proved another

**Found by** a model that tested the clients. Where a picked row's id fills a later request, `template try` passed and
`prove` failed with "check 12 on the pages' values fails".

**Cause.** The row was chosen twice: from the first page for the hole, and from all pages for the proof. The two differed if
the first row had a new key, or if the row that fits was on a later page.

**Fix.** The proof picks only rows whose ids were sent, and the hole prefers a row without new names, as the proof does. A
borrower who gives the id is no longer contradicted by the first row. If only another row would do, `try` and `prove` both
say so, and name `--var`.

**What is left.** Unasked, only the first page fills the hole. Fetching again once a later page fits would show a test's
outcome to whoever counts sessions. The sound way is to hold the later request back until the list has ended, which I didn't
build: `known_issue_only_a_lists_first_page_fills_a_later_request`.

**Tests.** `the_row_that_is_proved_is_the_one_whose_page_was_fetched` and
`a_borrower_can_name_the_row_on_any_page_but_not_one_that_the_list_lacks` in `crates/cli/tests/prove/follow_ups.rs`.
