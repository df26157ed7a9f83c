# A replica lagged behind a position that the log had lost

**How it showed.** A replica that ran through a `log declare-gone` called itself `lagging` until the log was as long as before.

**Cause.** It remembered the index of a batch that it had heard of and never got.

**Fix.** It compares whole batch ids, which begin with the term. The next leader's first batch passes every lost one, so nothing needs clearing.

**Test.** `a_position_that_the_log_has_lost_is_passed_by_a_later_terms_first_batch`.
