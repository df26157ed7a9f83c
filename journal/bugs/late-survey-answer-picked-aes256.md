# One unanswered hello made a session twice as large

**Found by** a model that tested the choice of TLS mode.

**How it showed.** The survey's hello for AES-128 was late, and `prove` dropped a session that the bank had accepted for one in AES-256.

**Cause.** Silence counted as a refusal whenever a dearer suite succeeded.

**Fix.** A suite is ruled out by an alert or by two silences, and a hello that the server has answered outranks the survey.

**Test.** `one_dropped_hello_does_not_rule_the_cheaper_suite_out`.
