# On a weak link, a template's pages missed their minute

**Found by** a model that tested the limits.

**How it showed.** Six POSTs at 6 Mbit/s were all served, and gave no proof.

**Cause.** Two sessions run at once, so the others downloaded their set-ups inside the minute.

**Fix.** The first page waits while the others' downloads would take over 20 s at the measured rate, and those are set up ahead of their turn. No POST is sent once the minute is over, or another page has failed for good.

**Test.** `on_a_weak_link_every_session_is_set_up_before_the_first_post_leaves`, `no_further_post_is_sent_for_a_proof_that_has_lost_a_page_or_its_minute`.

**Set aside.** Setting all sessions up at once on every link, which would hold a full notary's seats for sessions that can't run yet.

**Still open.** In one of five runs of the whole suite, `on_a_weak_link_every_session_is_set_up_before_the_first_post_leaves` failed: the five POSTs left at 10.9, 19.6, 28.4, 37.1 and 43.7 s, so the gate hadn't held the first. The cause is untraced. We suspect the measured rate of the link, or the wait's end after 10 s without bytes. The test is unchanged.
