# Beside release 0.4.0, a lost session could get a second commitment

**Found by** [the review of the recovery rule](../reviews/recovery-rule.md).

**Cause.** Release 0.4.0 can't read a `loss` entry, so the leader held that back while such a replica answered, and took appends meanwhile.

**Fix.** The entry always comes first. The word is refused while a seat that is to go on was last heard running 0.4.0, and the refusal says to upgrade it. The log is down anyway, so that
restart costs nothing. A seat that was declared gone may return on 0.4.0 before the election, so after a word no replica votes for that release.

**Tests.** `crates/log/tests/cluster/losses.rs`, with a stand-in that greets as 0.4.0 does. The refusal of votes has no test.
