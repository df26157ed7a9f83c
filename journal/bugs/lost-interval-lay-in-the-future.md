# After a restore from a backup whose log time was ahead, `log recover` refused honest proofs

**Found by** a model that tested the operator's tools.

**How it showed.** Clocks jumped two hours ahead, a backup ran, and the operator reset log time. A restore from that backup lost a later proof. The command exited with 1, since the lost interval lay in the future. With `--since`, which its message names, it took the proof.

**Cause.** The interval begins at the copy's log time, and the reset was lost with the proof.

**Fix.** The interval begins at the last session that survived, and passes over sessions that a later reset shows to be misdated. Notaries admit none while log time is far off. A restore from an archive already took its time so.

**Wrong guess.** We first held that a wider interval would admit more forgeries. But it admits no more signers: keys that the log had revoked before the loss are refused at any date.

**Still open.** If the notaries' clocks were ahead too, and the true time has passed their sessions by the restore, nothing tells that from a quiet log. `--since` is then the operator's word.

**Tests.** `a_backup_whose_log_time_was_ahead_gives_a_lost_interval_that_begins_at_its_last_true_session`, and for the rest `known_issue_misdated_sessions_hide_a_lost_interval_if_the_true_time_has_passed_them`.
