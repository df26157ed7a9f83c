# The lost disks came back, and undid a restore

**Found by** a model that tested the operator's tools.

**How it showed.** Three volumes of five dropped away, and the log was restored without them. A reboot mounted them again. The three resumed the old
history, the other two set their folders aside, and every proof since the restore was `not_logged`. Old hosts that booted again served the old history
beside the new one.

**Cause.** A seat of another history counted as having answered, if the replica's own history had enough original folders. The restored log needs that, to
begin beside two stragglers. But histories had no order, so the old one could use it too.

**Fix.** A token now begins with the time of its `--adopt`, and is later than its copy's. A replica that hears of a later history doesn't recover from
witnesses. The order only makes a history wait. If most clocks were wrong at a restore, the wrong one may wait, and nothing is lost that wasn't before.

The tester also proposed that no rival count at all. A restore of three seats of five could then never begin.

**Cost.** After such a return the log waits for the operator. So it does if someone undoes a restore on purpose and leaves one restored seat running.

**A second form.** A model that tested this fix let four old folders start seconds before the fifth host. They resumed, and the fifth set the later history aside.
Now a later history never gives way, and a running replica that hears of one stops serving. That also ends a third form, in which three hosts were only cut off
during the restore, and served on when they returned.

**What was left.** The four [forgot what they had heard](earlier-history-forgets-the-restore.md), and [may never hear it](earlier-hosts-never-hear-of-a-restore.md).

**Tests.** `original_folders_that_return_after_a_restore_do_not_undo_it` and `an_earlier_history_that_has_resumed_stops_for_good_once_it_hears_of_the_restore` in
`crates/log/tests/cluster/histories.rs`. Each failed before its fix.
