# A lost session that was dated ahead could get a second commitment

**Found by** a model that reviewed the recovery rule, as an untested lead.

**How it showed.** A session is dated 4.9 s ahead and committed. Its holders are lost, and a seat is declared gone within 3 s. The session lies beyond the `loss` entry, so the log takes another digest for it.

**Cause.** A loss ends at the present, and a session may be dated 5 s later.

**Fix.** The leader holds a commitment back until it is at most 1 s ahead. No loss is noted that soon, since a seat counts as missing only after 2 s.

**Wrong guesses, and what was rejected.** A later end for the loss would change a rule that every replica applies, and would refuse honest sessions for 5 s.

**Cost.** None for an honest notary, whose ids follow log time.

**Tests.** `a_lost_session_that_was_dated_ahead_gets_no_second_commitment`.
