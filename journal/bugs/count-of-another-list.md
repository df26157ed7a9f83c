# A count was compared with another list

**Found by** a model that tested templates of version 2. No release has counts.

**How it showed.** Each row of HTML held `{"total":2,"items":[…]}`. A first row with one of its two debts passed if the last row had two. In plain JSON, `template try` tied each card's `total` to the number of cards.

**Cause.** Lengths were kept by place, and all rows share one. The draft dropped lists in rows before it looked for the nearest list.

**Fix.** A count is of the list in its own JSON text. From outside, the list must be the only one at its place, and for a header all lists there must be equally long. The draft asks if the nearest list is in a row.

**Cost.** None.

**Tests.** `a_count_is_of_the_list_in_its_own_json`, `a_header_counts_no_list_that_has_several_lengths` and `a_draft_takes_no_count_in_a_row_for_that_of_the_outer_list`, all seen to fail.
