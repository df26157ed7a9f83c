# A drafted limit missed debts

**Found by** a model that tested drafts and verdicts. `has_more: true` was written as the list's end, a first row passed
for titles, and a second table went unread. While fixing those we saw that debts written below zero meet any upper limit.

**Cause.** The draft copied the first page's flag where a skeleton has the last page's, and checked its samples without
paging. It took any first row for titles.

**Fix.** The flag of a page with a cursor is inverted, and a bare hold of `true` on a single page is refused. A row in the
titles' place must be noticed. Amounts elsewhere, and debts below zero, are put to the author. Outer lists take all rows.

**Tests.** `a_lists_flag_is_held_as_the_last_page_has_it` in `crates/draft/tests/drafts/answers.rs`, and the tests of
limits in `picks.rs`.

**Found later** by a model that generated banks' layouts: under a limit we had asked only about rows that go unread, on the
wrong guess that reading more rows can only hurt the borrower. Deposits in a like container then cancelled debts. Rows that
are read in another place are now asked about too, and so is a total with both signs
(`deposits_that_would_cancel_debts_are_put_to_the_author`).
