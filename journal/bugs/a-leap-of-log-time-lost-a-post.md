# A POST was lost if log time leapt during its session

**Found by** a model that tested [the fix for paused machines](a-paused-machine-backdated-a-proof.md), which caused it. The notary aborted at the commitment.

**Cause.** A notary can't tell its own pause from a correction of log time, and gave up any session whose clock was over 30 s behind.

**Fix.** It needn't tell them apart. The commitment's time is only an upper bound on when the page came, and the leader's time after the commitment is such a bound too. The request's time is a lower bound, and stays.

**Cost.** The notary now asks the leader before it logs the commitment, not beside that. Each session takes one more round trip to the leader, which we didn't measure.

**What is left.** A leap counts against the minute within which a template's pages must lie. One that comes before the leader's first answer still ends the session.

**Tests.** `a_post_is_proved_though_log_time_leaps_while_the_bank_answers` and `a_session_outlasts_a_leap_of_log_time_and_its_commitment_is_not_backdated`. The second replaces a test that demanded the abort, and keeps its bound of 30 s.
