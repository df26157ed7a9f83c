# On a weak link, a template's pages missed their minute

**Found by** a model that tested the limits.

**How it showed.** Six POSTs at 6 Mbit/s were all served, and gave no proof.

**Cause.** Two sessions run at once, so the others downloaded their set-ups inside the minute.

**Fix.** The first page waits while the others' downloads would take over 20 s at the measured rate, and those are set up ahead of their turn.

**Test.** `on_a_weak_link_every_session_is_set_up_before_the_first_post_leaves`.

**Set aside.** Setting all sessions up at once on every link, which would hold a full notary's seats for sessions that can't run yet.
