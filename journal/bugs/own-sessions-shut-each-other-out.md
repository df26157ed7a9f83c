# A template's sessions shut each other out at a bank that allows one connection

**Open. Found by** a model that tested the clients.

**How it showed.** A table of three pages sent one or two POSTs, and then failed as `unreachable` with `check_outcome`, in 5 runs of 6. Templates of three or more GETs fail too. The client makes over 30 refused dials in a few seconds. It depends on timing, and templates of two sessions passed. So did all at a bank that allows two connections.

**Cause.** `Surveys::alone` has [a dropped dial](connection-limit-failed-proofs.md) wait for surveys, rehearsals and tickets, but not for the proof's other sessions. The refusal then starts a survey, which is refused too.

**The trial of patience** could have held the one connection for 20 s, but [a template's sessions now make none](shown-patience-lost-proofs.md). The bug is older than the trial. Without it, one of six templates still failed, on 8 Mbit/s.

**A fix to try.** Count each session's connection among those that `alone` waits for.

**Test.** `known_issue_a_template_of_several_sessions_fails_at_a_bank_that_allows_one_connection`.
