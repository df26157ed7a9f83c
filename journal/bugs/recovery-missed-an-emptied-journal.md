# `log recover` exited with 0 for a folder whose journal and mark were both emptied

**Found by** a model that tested the operator's tools.

**How it showed.** The command recovered none of the lost batches' entries, and reported no damage.

**Cause.** Only the mark showed that a journal had lost whole records, and a lost mark alone is no reason to fail.

**Fix.** Without a mark, the journal must have a batch, and reach as far as the snapshot, `seen` and `unrefused` say. It cost nothing.

**What is left.** If the mark is lost and the journal is cut exactly between two records, batches that this replica never applied can be missed.

**Test.** `a_recovery_fails_if_the_mark_is_lost_together_with_whole_batches`.
