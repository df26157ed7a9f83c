# One row's date or currency went with another's amount

**Found by** a model that tested drafts and verdicts. Pay of 2019 counted as recent, and pesos as dollars. With two
requests, a balance was tested on the first page that had its text, which was a total.

**Cause.** A field outside the amount's row silently got a unit of its own, and each unit is picked alone. A field was no
longer sought once it was placed.

**Fix.** If the two kinds of row alternate in a sample, the draft refuses. Otherwise it asks. Later pages are searched
too, and the author says which is meant. Statements that give each day a row of its own can't have their dates tested.

**Tests.** `a_word_in_another_row_than_its_amount_is_refused_or_asked_about` in `crates/draft/tests/drafts/picks.rs`, and
`a_value_in_two_requests_pages_is_asked_about` in `answers.rs`.
