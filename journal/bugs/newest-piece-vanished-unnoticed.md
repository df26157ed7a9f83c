# An archive lost its newest piece, and an audit took that for lag

**Found by** a model that reviewed the archive.

**How it showed.** With the last piece deleted, `log audit --archive` passed, and a restore came up short without saying so.

**Cause.** Only a later piece shows that one is missing, and the last has none. An audit also kept no record of how far the archive had gone.

**Fix.** An empty piece follows a backup's last, and an archiver's at the first step that finds the log quiet. Readers of 0.6.0 know such pieces. An audit's folder keeps each archive's checkpoint, and the audit fails if that place has less. It also says when the archive is behind.

**Wrong guess.** We had called this unfixable, because what is left is the archive of a moment earlier. That is so only if every object of a step goes, and a step had just one.

**A trap.** Two empty pieces at one size replace each other by their random names, so the one with a later roster's signatures could have been deleted. The roster's number now leads that part of the name.

**Cost.** One more object for each backup and each quiet spell. An older copy that is put in an audited place fails the audit until it has caught up.

**Still open.** A store that hides every object since some backup, none of which an audit saw: `known_issue_a_first_audit_takes_an_archive_that_went_back_whole_for_one_that_lags`. Failing every archive that lags would fail every daily backup of a busy log.

**Tests.** `the_loss_of_the_newest_piece_shows_after_a_backup_and_once_an_archivers_log_is_quiet`, `an_audit_fails_while_the_archive_has_less_than_at_an_earlier_one`.
