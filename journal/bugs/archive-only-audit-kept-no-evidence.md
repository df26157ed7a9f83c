# An audit of an archive alone kept no evidence

**Found by** a model that tested the fixes to the archive, the audit and the monitor.

**How it showed.** `log audit --archive-only` passed a restore that had lost archived entries, and a finding that stood. If it had checked the lost entries, it blamed an honest one for good.

**Cause.** It had a path of its own, which never opened the folder's checkpoints or findings.

**Fix.** It goes by the same rule as any audit, with the archive's newest history answering for the seats that signed it. An archive may lag, so it gives no answer about anything later.

**Test.** `an_audit_reports_once_a_history_that_was_lost_between_two_looks_with_replicas_or_without`.
