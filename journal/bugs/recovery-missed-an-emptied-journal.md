# `log recover` exited with 0 for a folder whose journal and mark were both emptied

**Found by** a model that tested the operator's tools.

**How it showed.** The command recovered none of the lost batches' entries, and reported no damage.

**Cause.** Only the mark showed that a journal had lost whole records, and a lost mark alone was no reason to fail.

**Fix.** A lost mark is damage like any other. The command takes every sound batch, and exits with 1.

**Wrong guess.** The first fix asked only that the journal reach as far as the snapshot, `seen` and `unrefused` say. Those know nothing of a batch that the replica acknowledged and never applied.

**Cost.** A folder that has lost only its mark now fails too, since it looks the same. Entries from its journal are recovered without their former indexes.

**Tests.** `a_recovery_fails_if_the_mark_is_lost_together_with_whole_batches`, and on real processes `a_folder_without_its_mark_gives_its_entries_and_is_not_called_complete`.
