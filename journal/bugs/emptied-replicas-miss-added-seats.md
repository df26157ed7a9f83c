# Emptied replicas never found the added seats

**Found by** [a review](../reviews/changing-seats.md).

**How it showed.** After 3 to 7, the first three replicas were emptied, or left out of a restore. They said `recovering` for ever.

**Cause.** Their configuration listed only each other. The others gave their addresses only to a replica that recovered under its known Raft id.

**Fix.** They give them to whoever answers in that seat, under any id or history.

**Test.** `crates/cli/tests/seats.rs`.
