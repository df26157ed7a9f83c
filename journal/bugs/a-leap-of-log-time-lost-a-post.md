# A POST was lost if log time leapt during its session

**Found by** a model that tested [the fix for paused machines](a-paused-machine-backdated-a-proof.md), which caused it. The notary aborted at the commitment.

**Cause.** A notary can't tell its own pause from a correction of log time, and gave up any session whose clock was over 30 s behind.

**Fix.** It needn't tell them apart. The commitment's time is only an upper bound on when the page came, and the leader's time after the commitment is such a bound too. The request's time is a lower bound, and stays.

**Second fix.** A leap before the leader's first answer still ended the session, and nothing waited for that answer. If it was late, as in an election, the POST had gone by then. The request's tag now waits for it, so a session that ends for its id has spent nothing.

**Cost.** The first fix took a round trip to the leader. [The date now rides on the append](../date-on-the-append.md), which also says what of a leap has no fix left.

**Tests.** `a_post_is_proved_though_log_time_leaps_while_the_bank_answers`, `a_post_is_proved_and_sent_once_though_log_time_leaps_before_its_session_is_confirmed` and `a_session_outlasts_a_leap_of_log_time_and_its_commitment_is_not_backdated`. The last replaces a test that demanded the abort, and keeps its bound of 30 s.
