# `log recover` exited with 0 past a `forked/` that it couldn't list

**Found by** a model that tested the operator's tools.

**How it showed.** A data folder's `forked/` had the only copy of a proof's entries, and a bad sector or a lack of permission kept it from being listed. The command recovered nothing and succeeded, which is the guide's leave to move the folder away.

**Cause.** Any error in listing was taken for an empty folder. So it was for `lost/`, `damaged/`, `unchecked/` and `dropped/`, in `replica --compare` and in the replica's own alarm.

**Fix.** Only a folder that is absent or lists as empty holds nothing. Any other is a source, and fails the command if it can't be read.

**Cost.** None.

**Test.** `a_recovery_fails_if_a_folder_of_entries_that_were_set_aside_cannot_be_listed`.
