# An audit skipped a history that began and ended between two looks

**Found by** a model that tested the fixes to the archive, the audit and the monitor.

**How it showed.** The log was restored twice between two audits, and the second restore lost archived entries. The audit and the monitor passed.

**Cause.** To excuse losses from before the first look, they ignored every archived origin that they didn't know, unless it was the newest.

**Fix.** An origin is excused only if it is shown to be older than all that the folder knows, or was in the archive in the folder's first run. The excused ones are written down. The folder of a 0.6.0 audit has no checkpoints, and needed [a fix of its own](old-audit-folder-excused-a-loss.md).

**Test.** `an_audit_reports_once_a_history_that_was_lost_between_two_looks_with_replicas_or_without`.
