# `partial` waived every check of a table

**Found by** a model that reviewed the design.

**How it showed.** A credit from two years before the period was summed. A table was also whole on its last day, with payments still to come.

**Cause.** Only the first gap was found, and `partial` came first. The period's end was judged by the zone where a day begins first.

**Fix.** Every check runs, each gap says whether it is only an omission, and `partial` waives those alone. A period has ended once it has in the bank's zone, or else everywhere.

**Test.** `partial_waives_only_that_rows_may_be_missing`, `only_one_page_can_be_whole_in_a_period_that_is_still_open`.
