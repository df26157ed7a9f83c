# A drain waited for sessions that a restore had doomed

**Found by** the fault tester, [before 0.6.0](../promises-checked-0.6.0.md#the-failures).

**How it showed.** After a restore, one notary drained for 42 s, for two slow borrowers whose sessions could only end in `log_unavailable`. The backlog then cost newcomers up to 9 s.

**Cause.** Only a prepared session [ended for a loss](post-sent-into-a-doomed-session.md). One in its set-up, its handshake or its response ran until the log refused its commitment.

**Fix.** Those end at their next heartbeat too, with or without a drain. An outage alone ends none, and neither does a loss whose date lies ahead of log time, which is from before a reset.

**Test.** `a_drain_waits_for_a_session_that_outlasts_an_outage_and_for_none_that_a_restore_has_doomed`.
