# A stale fleet's folder completed a rival roster

**Found by** [a review](../reviews/changing-seats.md).

**How it showed.** A folder from before a change signed roster 1 again, offline. `log seats` then called the change complete, and wrote a `trust.json` that named the wrong roster. Asked for more seats, such a folder made no keys for those that it didn't list.

**Cause.** The leader, the command and the key files knew a roster by its number alone, and the folder learned certificates but not addresses.

**Fix.** All three use the nonce too. A folder that knows two rosters of one number makes the next, and it learns every seat's address first.

**Test.** `crates/cli/tests/seats.rs`.
