# A power cut soon after a restore or a move destroyed the copied folders

**Found by** a model that tested the log, with power cuts on ext4 that drop unsynced writes. Release 0.3.0 has the same code.

**How it showed.** It followed the guide's restore, got a proof confirmed, and cut the power on all hosts. Every folder was then damaged, and the only
way on was the old backup, which lacks the proof.

**Cause.** `cp` and `rsync` leave their files in the kernel's cache, usually for 30 s. `--adopt` checked them through that cache, and a replica synced only what it
wrote itself. Our simulation and the earlier testers' harnesses all counted a copy as durable at once.

**Fix.** `--adopt`, and each start on a folder that isn't [original](../../docs/spec/log.md#one-process-for-a-seat), first sync every file and folder in it, and its parent.

**A tester of the fix** stopped a start in three layouts: a parent that can't be read, a parent on squashfs, which has no sync, and two links that lead back to the folder. Such
a parent is now passed over, and the walk ends three levels down. `a_copy_is_synced_despite_links_that_loop_and_a_file_system_that_has_no_sync` was seen to fail before that.

**Rejected.** `syncfs` would wait for every other program's writes. Syncing at every start would cost a large log thousands of calls each time.

**What is left.** A copy that is written over the same files, `stamp` among them, passes for the original and isn't synced. The guide says to delete `stamp` after any rollback.

**Cost.** One sync for each file at such a start, which includes the first one after an upgrade from 0.3.0. A log has about one file for each 65,536 entries.

**Tests.** Both in `tools/log-sim/src/copies.rs` were seen to fail before the fix.
