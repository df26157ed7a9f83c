# The audit and the monitor each passed a log that had lost entries

**Found by** a model that tested backups, restores and the monitor.

**How it showed.** In four ways:

- The monitor ignored an archive's checkpoint that was shorter than the forked log, and signed the fork.
- Started on an audit's folder, it took a rollback for a new origin, and erased what the audit had checked.
- `log audit --archive` passed replicas that held fewer entries than the archive.
- The monitor missed what a restore into fewer seats had lost.

**Cause.** Three places each held the log to one checkpoint, by a rule of their own.

**Fix.** `audit/evidence.rs` keeps every checkpoint and has the one rule. A loss is judged by the new roster's quorum. A mirror goes back only if its own entries show another origin, and that is reported. An audit's finding now stands until the operator moves it, so three older tests of audits had to clear theirs.

**Test.** `an_archive_serves_an_audit_shows_a_stall_and_remembers_for_a_new_monitor`, `a_monitor_reports_a_rollback_that_only_an_audits_entries_show_in_a_log_that_once_had_a_loss`, `it_reports_a_restore_into_fewer_seats_than_signed_what_that_has_lost`, `an_audit_reports_what_a_restore_has_lost_once_and_blames_no_entry`.

**Considered and dropped:** reporting every lost history that an archive holds. An archive keeps those for good, so each audit with a new folder would fail for a loss that was recovered long ago.
