# A total with two bounds could count a row twice

**Found by** a model that tested verdicts.

**How it showed.** With `sum_at_least` 9,000 and a `sum_at_most`, one payment of 5,000 on two overlapping pages was enough.

**Cause.** A fix for limits below zero stopped requiring `distinct` of every capped total.

**Fix.** A total that must reach a bound above zero always needs it.

**Test.** `a_total_between_two_bounds_needs_distinct_rows`.
