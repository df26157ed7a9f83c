# A store could choose a restore's history, and set its time and members

**Found by** a model that reviewed the archive.

**How it showed.** By reading: the term that ranked an epoch's histories had no signature, nor had log time, or Raft's position and members.

**Cause.** A restore believed all of a piece's restore point.

**Fix.** It uses only the signed part, and derives the rest. Between histories that differ it asks. [The design](../archive-object-by-object.md) has the options.

**Test.** `a_restore_asks_which_of_two_histories_of_one_epoch_it_is_to_take`, `a_store_can_change_no_entry_and_nothing_else_that_a_restored_log_believes`.
