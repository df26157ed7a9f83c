# Lookups stayed in a region that had lost the log

**Found by** a model that tested the fleet under faults.

**How it showed.** Three neighbours each held a lookup for 4 s. The healthy far notary was never asked, and a POST's proof was lost.

**Cause.** Notaries were asked one at a time, nearest first.

**Fix.** A lookup that has no answer after 0.5 s stays open, and another notary is asked beside it. The slow one's region goes to the back. A first version still paused for up to a second between notaries, and lost 1 of 6 proofs on a busy machine.

**Test.** `a_lookup_leaves_a_region_that_has_lost_the_log`.

**Cost.** While the log is down, a borrower may have about seven lookups open, each at another notary.
