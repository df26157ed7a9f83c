# An earlier history forgot that it heard of a restore

**Found by** a model that tested [the last fix for returning disks](returning-disks-undid-a-restore.md), in two runs of two.

**How it showed.** After a restore, four old volumes return, hear the fifth replica, and wait. If the fifth then stopped, they served the earlier
history 2.5 s later. A proof that was confirmed then wasn't logged once the restored folders were put back.

**Cause.** A replica remembered a later history only for as long as that seat counted as alive.

**Fix.** It records the later history in the file `superseded`, and from then on answers the replicas of its own history only with that. So one that
has heard is enough to stop them all. `--adopt` removes the file, and dates the new history after the one in it.

**Cost.** A halt for a restore that the operator gave up no longer ends when that seat stops. They must [restore
again](undone-restore-halts-on-a-backup.md), from a folder of the history to keep. A stolen replica key can cause such a halt. The reverse, that the log resumes by itself, is what lost the entries.

**What is left.** [Hosts that never hear of the restore](earlier-hosts-never-hear-of-a-restore.md).

**Tests,** in `crates/log/tests/cluster/histories.rs`. `an_earlier_history_that_has_resumed_stops_for_good_once_it_hears_of_the_restore` fails without the fix.
`the_operator_can_keep_a_history_that_has_heard_of_a_later_one` takes the way out.
