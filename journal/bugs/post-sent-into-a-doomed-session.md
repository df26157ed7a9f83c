# A POST was sent into a session that the log was sure to refuse

**Found by** a model that tested borrowers under load and faults.

**How it showed.** After `log reset-time` or `declare-gone`, with every node ready again, a session that had been prepared earlier sent its POST and got no receipt.

**Cause.** An id was confirmed once, at admission.

**Fix.** A notary asks each new leader for the log's last loss, and compares each session's id with that and with log time at every heartbeat. The heartbeat of a lapsed session stops the borrower's gate.

**Test.** `a_post_is_not_sent_through_a_session_that_was_prepared_before_log_time_was_reset`, and `…_before_the_word`.

**Two races were left, and cost a guessable login.** Tests of the project's met both on a fast build.

- When the log came back, heartbeats said so before the notary had asked it about losses. With the leader 600 ms away, that spent the POST too. They now say that it is away until the answer has come. `a_login_that_ends_just_as_the_log_goes_on_is_not_spent_on_its_prepared_session` shows that, and that the heartbeats alone hold the gate.
- Just after a reset, a notary dated new sessions ahead until its next poll. The leader's confirmation of an id checked only that it wasn't behind, and now checks both ways. The test is `a_reset_of_log_time_costs_a_new_session_no_login_and_a_prepared_one_is_warned_before_it_ends`.

**What is left.** A reset doesn't interrupt the log. A login that ends before its notary has heard of one can still cost its prepared session, and a notary that is far from the leader can lose the POST with it. A prepared session now [asks its notary first](eviction-spent-a-login.md), which closes the same race with an eviction.
