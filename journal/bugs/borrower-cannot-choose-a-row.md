# The borrower can't choose which of several rows is proved

**How it showed.** Under `"take": "one"`, the first row that passed was proved, even if the borrower would sooner show another.

**The fix.** `picks` now numbers the rows that fit, and the review offers each. [tables.md](../tables.md#choosing-the-account) has the options.

**Test:** `a_pick_takes_the_same_row_in_any_order_and_the_lender_learns_of_no_other`.
