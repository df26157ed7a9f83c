# A second of silence cost a whole set-up

**Found by** a model that tested floods on narrow links.

**How it showed.** On a narrow link, a lost packet silenced a connection for over a second, and the borrower left with nowhere to go.

**Cause.** A session was given up after a second even with no spare.

**Fix.** It is left only for a spare that is set up, or after 9.5 s. Kept sessions, and those of a template for several notaries, had relied on that second, and now get spares.

**Test.** `a_lone_notary_that_stalls_for_seconds_keeps_its_session`, `a_kept_session_is_left_only_for_a_spare_that_is_ready`.

**Cost.** If no other notary has room, a frozen one is left after 9.5 s and not after one.
