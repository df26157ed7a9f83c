# A notary whose machine was paused backdated a proof

**Found by** a model that tested the core.

**How it showed.** A borrower dialled just as the machine woke. The proof was dated early by the whole pause, and a ticket that had expired meanwhile was taken.

**Cause.** Between polls, log time is carried on by the monotonic clock, which stands still in a paused virtual machine. So does the wall clock that was the second opinion. [The earlier fix](stale-time-after-pause.md) covered only a paused process.

**Fix.** Each session asks the leader for the time twice. An id that is over 4 s early ends the session as soon as the first answer comes, which is usually before it can cost the login anything. The second answer must come before the share is released, and [dates the commitment](a-leap-of-log-time-lost-a-post.md) if that is over 30 s behind.

**Wrong guess.** We first looked at the first answer only after the set-up. From cold the key exchange has begun by then, so the abort counted against the login.

**Cost.** Two short polls of the leader for each session.

**Tests.** `a_notary_whose_machine_has_just_woken_backdates_no_proof` and `a_session_outlasts_a_leap_of_log_time_and_its_commitment_is_not_backdated`.
