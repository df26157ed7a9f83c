# Drafts of a limit on debts refused ordinary pages

**Found by** the generated banks, and by the controls of earlier cases. There was no draft for two tables with text between them, for XML with values in attributes or with `<a/>` beside `<a>text</a>`, for deposits marked `CR` among debts marked `DR`, or for a card in credit. A borrower whose only group was deposits failed a cap.

**Cause.** Each had its own. A second list was always a doubt, though a limit must count it. Exceptions were sought only in texts. Empty elements had fewer tags. A row that a word skips kept its constants. An outer list's needed row had to be a taken one.

**Fix.** A list that nothing tells from the first just counts. A skipped row's cells are free, and such a row shows that an outer list isn't empty. The author is asked whether rows with another sign count. A tag may hold seven attributes, and one may be held to be missing.

**Tests.** `crates/draft/tests/drafts/limits.rs`, `a_row_that_a_word_skips_may_have_other_constants`, and the share of honest borrowers in `crates/cli/tests/layouts.rs`.
