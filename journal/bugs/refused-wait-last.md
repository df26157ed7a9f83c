# A tenth too many borrowers took the p99 from 3 s to 37

**Symptom.** At 110% of capacity, borrowers who were never refused had a p99 of 4.6 s, and the others 38 s.

**Cause.** A refused borrower had no place in line, and after two long hints asked only for spare room. So the newest went first.

**Fix.** [A queue, and a signed place](../queue.md).

**Test.** `a_tenth_too_many_are_served_nearly_oldest_first`.
