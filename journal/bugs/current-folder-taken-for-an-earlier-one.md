# A current folder without a stamp was taken for an earlier one (open after a mistaken `--adopt`)

**Found by** a model that tested [the fix for folders without a stamp](unstamped-folders-undo-a-restore.md), which caused it.

**How it showed.** The fifth seat joined a restore some seconds late. When all five stamps were deleted after a later rollback, it called its folder one from before the
restore, and the log waited for good.

**Cause.** That seat has a note, and no token in the history. Only its stamp showed that the folder was in use after the note.

**Fix.** Without a stamp, a folder with no token of its seat counts as current if it comes from the copy that the note names. If it belongs to an earlier restore of that copy,
the majority that began that one have tokens, and still wait. It costs nothing.

**What is left.** A host on which `--adopt` once ran by mistake has a note that fits no history. If most stamps are deleted, its own among them, the log waits until that
seat's note is deleted, or the log is restored. Keeping the note's time in `replica.toml` would end that, and was not tried.

**Tests,** in `crates/log/tests/cluster/histories.rs`: `a_seat_that_joined_a_restore_late_knows_its_folder_without_a_stamp`, and
`known_issue_a_mistaken_adoption_halts_the_log_when_most_stamps_are_deleted_later`.
