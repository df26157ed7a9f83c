# A file of loans proved funds, and a later section of CSV proved nothing

**Found by** a model that read an earlier fix, and the generated banks, where sections were the largest cause of refused drafts.

**Cause.** A line before the titles was held only if it had no digit, so "Savings as of 2027-01-09" was free. A shape could take rows only from a file's first section.

**Fix.** The words of such a line are held, and its numbers and dates are holes. A shape's `section` names the lines after which rows count, and under a limit every other section must be named in `except`. Two limits on one file still can't be drafted.

**Tests.** Those about CSV in `crates/draft/tests/drafts/unseen.rs`, `a_section_of_csv_that_no_sample_has_may_be_debts` in `limits.rs`, and `crates/shape/tests/shapes/markup/sections.rs`.
