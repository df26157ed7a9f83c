# Earlier folders without a stamp undid a restore

**Found by** a model that tested [the host's note](earlier-hosts-never-hear-of-a-restore.md).

**How it showed.** Five volumes from before a restore returned to its hosts with no `stamp`, since 0.3.0 had written them, or the operator had deleted it after a
rollback, as the guide says. They served the earlier history within a second. So did folders that were adopted in an attempt that never started.

**Cause.** I had exempted both from the note. Deleting `stamp` was meant as the way to undo a restore on purpose, so one step had two meanings. An adopted folder
was exempt so that an operator could compare two copies in one place, and go back to the first.

**Fix.** Neither is exempt. A folder that is earlier than the note counts as set aside, unless [it has been in use since](current-folder-taken-for-an-earlier-one.md).

**Cost.** To go back to a copy that was adopted before another, adopt it again.

**Tests.** `volumes_without_a_stamp_undo_no_restore` and `volumes_of_an_attempt_that_was_never_started_undo_no_restore` in `crates/log/tests/cluster/histories.rs`.
