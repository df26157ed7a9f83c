# A drafted limit missed debts

**Found by** a model that tested drafts and verdicts. `has_more: true` was written as the list's end, a first row passed
for titles, and a second table went unread. While fixing those we saw that debts written below zero meet any upper limit.

**Cause.** The draft copied the first page's flag where a skeleton has the last page's, and checked its samples without
paging. It took any first row for titles.

**Fix.** The flag of a page with a cursor is inverted, and a bare hold of `true` on a single page is refused. A row in the
titles' place must be noticed. Amounts elsewhere, and debts below zero, are put to the author. Outer lists take all rows.

**Tests.** `a_lists_flag_is_held_as_the_last_page_has_it` in `crates/draft/tests/drafts/answers.rs`, and the tests of
limits in `picks.rs`.
