# A current folder without a stamp was taken for an earlier one

**Found by** a model that tested [the fix for folders without a stamp](unstamped-folders-undo-a-restore.md), which caused it.

**How it showed.** The fifth seat joined a restore some seconds late. When all five stamps were deleted after a later rollback, it called its folder one from before the
restore, and the log waited for good.

So it did if `--adopt` had once run on a host by mistake, and most stamps were deleted later.

**Cause.** Such a seat has a note, and no token in the history. Only its stamp showed that the folder was in use after the note, and the guide says to delete that.

**Fix.** The note's time has moved from `stamp` to a file of its own, `adoption`. A folder from before the note still lacks that time, with a stamp or without.

At first that file held only the time. Another tester wrote backups of 0.3.0 over restored folders, where it survived and vouched for them, and the restore was undone.
It now names the folder's history too.

**Wrong guesses.** A first fix let an unstamped folder pass if it came from the copy that the note names. That missed the mistaken `--adopt`, and is gone.
We also thought of deleting the note when a restore is abandoned. But it has replaced the note of the last true restore, so the host would then know no earlier folder.

**Cost.** One more file, on hosts where `--adopt` has run.

**Tests,** in `crates/log/tests/cluster/histories.rs`: `a_seat_that_joined_a_restore_late_knows_its_folder_without_a_stamp`,
`earlier_folders_that_are_written_over_the_restored_ones_undo_no_restore` and `a_mistaken_adoption_halts_nothing_when_the_stamps_are_deleted_later`.
