# Under overload, a session gave up just after its sibling had sent a POST

**Found by** a model that tested borrowers under load.

**How it showed.** At two full notaries, one of a template's sessions was admitted and sent its POST. The other gave up at its own 60 s, so the call ended as `busy` with `check_outcome`. That befell 6 borrowers of 110, and 7 under 0.6.0. In other runs a third session began its own wait after the proof was lost, and fetched a page for nothing.

**Cause.** Each session's patience ran by itself, whatever its siblings had spent or lost.

**Fix.** Once a request has left that can't be repeated, a session that finds no room goes on asking for the rest of the minute. The admission has given the proof a place at the front of the line. Once a page has failed for good, no further session gets a permit.

**Not chosen.** Holding the POST until every sibling is admitted. Only two of a login's sessions run at once, and later ones may need the POST's answer.

**Cost.** Such a call can outlast its `--retry-for` by a minute.

**Also fixed.** One refusal for the log made a borrower blame the log a minute later, when the fleet was only busy. That now lasts 15 s.

**Tests.** `a_page_waits_for_room_beyond_the_callers_patience_only_once_a_post_is_spent`, `no_session_is_begun_for_a_proof_that_has_lost_a_page`, and `a_busy_fleet_is_blamed_on_the_log_only_soon_after_a_refusal_for_the_log`.
