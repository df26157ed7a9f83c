# A disk that went forward outranked intact ones

**Found by** [the review of the recovery rule](../reviews/recovery-rule.md).

**How it showed.** All disks went back, and the log confirmed new entries. In a power cut one seat got its later disk again, and won. The intact ones set their folders aside, some without their last batches.

**Cause.** The rolled-back disks used the forgotten history's terms again. And a leader's probe could cut a follower's log below its known commits, since the guard compared only the order of two ids.

**Fix.** See [the decision](../disks-that-go-forward.md).

**Tests.** `crates/log/tests/cluster/forgotten.rs`, and `log-sim --case forward`.
