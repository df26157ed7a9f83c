# Two old disks of five lost confirmed entries

[Waiting for every seat](../wait-for-every-seat.md) has since replaced this rule and its expected failure. An entry is now lost only if every holder is rolled back.

**Found by** argument, and shown by a model that checked recorded histories: 8 of 31 returned attestations were lost. The
leader and two others held them. The two went back to backups while the leader was down, and four replicas went on.

**Cause.** Recovery took every witness's disk at its word, so two old ones vouched for each other. A related loss: if only
a learner still had an entry, its log was passed over.

**Fix.** A replica can now tell a copied folder, by a `stamp` that names its own inode and creation time. Short of all
seats, a recovery needs [four](one-snapshot-and-one-backup.md) original folders of five. A learner's log is passed over only if
there are three, which meet every quorum. The stamp is made anew at each start, so a backup that is written over the same files shows too.

**Costs.** With a copied folder and a dead host, a log without a leader waits for that host, or for `--adopt`. So it
does if all replicas are stopped for the upgrade from 0.3.0, whose folders have no stamp, or moved to other disks. One
dead host of five, or one empty disk of three, still recover alone. A start takes two more syncs.

**What no fix can catch.** A disk that is rolled back as a whole has a stamp that fits. The others
[may have seen it further on](folder-left-by-a-move.md), and so may a notary, as below. If none has, compare two runs that are the same up to a moment t.

1. At t the power fails everywhere. A, B, C and D return, and host E never does.
2. At t, C and D stop, and the disks of A and B are snapshotted. A, B and E confirm an entry. Then the power fails everywhere, A and B go back to their
   snapshots, and A, B, C and D return.

The four hold the same bytes in both runs, and notaries that have restarted hold none, so any rule does the same in both. It is safe only if it refuses the
entry in run 2, so that two stopped replicas halt the log, or if it waits for E in run 1, so that a power cut with one dead host does. Five
replicas exist to bear those two faults.

I built the second rule, which waits for all five whenever the log has no leader. It failed 5 of 500 seeds of the simulation, each of which
demands that four replicas find their way back without the fifth, so I took it out. That halt takes two ordinary faults, and this loss takes five
replicas to fail and two snapshots. The manual says to delete `stamp` after a rollback.

**A notary that runs on is a witness.** That argument needs the notaries to lose power too. Each now keeps a bookmark of the log, at most about a second
old, and shows it to replicas that recover. If it is beyond every witness's log, they wait for all seats. Four sound disks always reach it, since it
names a committed batch, so a power cut with one dead host still recovers alone.

| Considered | Why not |
|---|---|
| The notary refuses a log that lacks its last receipt | By then a new leader has overwritten the entry's place |
| It shows its last checkpoint, which needs no new request | A replica that recovers has yet to apply its last batches, and doesn't know its size. Nor does a checkpoint name its history |
| A bookmark also overrules all five seats | A stolen notary key could then keep the log down, and so prevent its own revocation |
| Notaries store it | They write no files. And in run 2 the only notary that saw the entry may be down |

That costs each notary and relay one small request a second. A stolen notary key can make a log with a dead host wait after a power cut, until that seat
is started empty. The loss remains if no notary that ran on reaches the replicas in their first 2 s, or if the snapshots are from the last second.

**Tests.** `two_whole_disks_that_hold_less_than_a_running_notary_has_seen_wait_too` and the simulation's case `two-old-disks` fail without the bookmark.
The stamp has `two_backups_of_five_wait_for_the_seat_that_holds_what_they_lack` in `crates/log/tests/cluster/restore.rs`, and
`the_log_does_not_go_on_without_an_entry_that_only_a_learner_has_kept` in `recovery.rs`. The limit is
`known_issue_two_whole_disks_that_are_rolled_back_can_lose_an_entry`.
