# `log recover` exited with 0, and left a cut-off backup's segments unread

**Found by** a model that tested backups, restores and the monitor.

**How it showed.** A backup was killed after it had stored a segment. After a restore, `--compare` named nothing to recover, and the segment's 65,536 entries stayed lost.

**Cause.** Readers knew only what a piece led to, and a step stores its piece last.

**Fix.** A seal is stored before its segment, so such a segment is restored. `log recover` also lists every object, and reads each that no history covers.

**Test.** `a_writer_that_is_killed_at_any_step_leaves_all_that_it_stored_to_restore`, `segments_with_neither_a_seal_nor_a_piece_give_their_attestations_and_restore_nothing`.
