# Revoking a replica by its name left its live key valid

**Found by** [a review](../reviews/changing-seats.md).

**How it showed.** After a change of seats, `revoke --name log0 --compromised-since always` exited with 0, and that host went on signing.

**Cause.** Its new key has another name, which the operator was never told.

**Fix.** The command revokes the old key, and then fails with the new name. It doesn't revoke that key unasked, since a stolen backup of the old keys would then halt the log.

**Test.** `crates/cli/tests/seats.rs`.
