# The status called a log healthy that couldn't sign

**Found by** [a review](../reviews/changing-seats.md).

**How it showed.** With three of seven seats running in the middle of a change, `status` listed three, all safe to stop.

**Cause.** It listed the voters, but a roster signs before its added seats vote.

**Fix.** It lists the seats of the roster that signs.

**Test.** `crates/cli/tests/seats.rs`.
