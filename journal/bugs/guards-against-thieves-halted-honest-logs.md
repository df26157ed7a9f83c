# Two guards against thieves halted honest logs

**Found by** a model that tested [those guards](false-leader-was-believed.md), before they were released.

## Learners refused a lone leader's snapshot

**How it showed.** While a log grew from one seat to three, two lagging learners each took the other's word that the snapshot's entries were unknown. No proof was made until one restarted.

**Cause.** "A majority lacks it, so it wasn't committed" holds only for the voters of one roster.

**Fix.** Only voters count, and nothing is denied around a change of seats. That costs the guard for that time.

**Test.** None in the repository. It was checked with real processes.

## A `revoke` that failed in an outage kept the log down

**How it showed.** The replicas shunned the revoked seat, whose testimony the log needed, and went on doing so once all were back.

**Cause.** Shunning lasted until a restart.

**Fix.** It lasts 15 s, and a recovering replica shuns nobody. So a thief that keeps replicas recovering isn't shut out this way.

**Test.** `a_revocation_that_the_log_never_took_halts_it_only_for_a_while` in `crates/log/tests/cluster/thieves.rs`.
