# After a restore, `log audit` blamed a sound entry

**Found by** a model that tested the operator's tools.

**How it showed.** A restore lost entries, and the log grew past the audited size. The next audit rightly failed, but said that an attestation should have been refused.

**Cause.** It judged the new history's entries on top of those that it remembered, and compared hashes only afterwards.

**Fix.** When an audit that has resumed fails, it asks each replica for the hash of what it remembers. If one differs, it says that history has changed.
Replicas of 0.3.0 can't be asked that. It costs a passing audit nothing.

**Test.** `an_audit_after_a_restore_says_that_history_has_changed_and_blames_no_entry` in `crates/log/tests/cluster/monitor.rs`.
