# A log that went back across a change of seats signed a second tree

**Found by** [a review](../reviews/changing-seats.md).

**How it showed.** After 3 to 5 to 3, the first day's folders were put back. The log resumed under its origin with 0 of its 13 entries, and no alarm.

**Cause.** Each host kept a checkpoint as proof of the roster, and never compared it with the tree.

**Fix.** That proof is judged as a notary's checkpoint is, so the log stops until it is restored.

**Test.** `crates/cli/tests/seats.rs`, and the simulation's `reseat-rollbacks`.
