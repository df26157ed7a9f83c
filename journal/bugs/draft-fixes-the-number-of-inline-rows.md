# With `any`, a draft fixes the number of rows that are links (open)

**Found by** a model that tested templates as their author.

**How it shows.** The rows beside a picked amount are links, custom elements, pairs of `dt` and `dd`, or each a `tbody`. A customer with another number of rows than the author's pages had is refused.

**Cause.** A draft takes only a block or a table's row for a row. Anything else stays in its place.

**Why it stays.** The same markup makes the columns of one line, such as "available" and "owed", whose order has a meaning. Taking those for rows would let a borrower pick the debt, which is worse than a refusal. A fix must ask the author which it is. We didn't build that question.

**The way out.** The author writes `{rows}` on each side of the row, and lists it under `rows`. `an_author_can_make_rows_of_links_by_hand` shows that.

**Test.** `known_issue_a_draft_fixes_the_number_of_rows_that_are_links`.
