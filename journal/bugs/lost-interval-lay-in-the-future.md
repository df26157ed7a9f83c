# After a restore from a backup whose log time was ahead, `log recover` refused honest proofs (open)

**Found by** a model that tested the operator's tools.

**How it showed.** Clocks jumped two hours ahead, a backup ran, and the operator reset log time. A restore from that backup lost a later proof. The command exited with 1, since the lost interval lay in the future. With `--since`, which its message names, it took the proof.

**Cause.** The interval begins at the copy's log time, and the reset was lost with the proof.

**Why it stays.** Nothing that survives says when the lost history reset its time. A wider interval would be a guess that admits more forged dates, so the root key's holder must declare it.

**What is fixed.** A restore from an archive now takes its time from the last session among the entries, and notaries admit none while log time is far off. So the bug is left only for a replica's data folder, and for a copy with sessions that were themselves dated ahead. `a_restore_from_an_archive_whose_log_time_was_ahead_counts_every_later_session_as_lost` shows that.

**Test,** expected to fail: `known_issue_a_backup_whose_log_time_was_ahead_gives_a_lost_interval_in_the_future`.
