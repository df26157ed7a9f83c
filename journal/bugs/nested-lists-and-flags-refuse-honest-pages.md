# Honest borrowers missed a choice of rows, or got the wrong reason

**Found by** the models that wrote shapes.

**How it showed.** With `some` inside `some`, the best outer rows could repeat each other's inner rows while two others qualified. Markup without its list's last flag was called a changed page. `skip` couldn't name `Total {any}` beside `{debt}`.

**Cause.** The choice of rows was greedy. A flag was a unit like any other. The test that two texts differ looked only at their constants.

**Fix.** If the greedy choice fails though all rows together would do, up to 2,000 sets of outer rows are tried. The problem is one of covering sets, so no quick search is complete. A missing flag now says that the list may go on. A text that starts with a letter differs from an amount that can't.

**Tests.** `two_outer_rows_qualify_though_neither_is_the_best`, `markup_that_lacks_its_lists_flag_is_no_changed_page` and `a_total_with_a_word_before_its_amount_can_be_skipped`.

**Cost.** If a bank rewords its flag, borrowers are told that their list may go on, and its author gets no report.
