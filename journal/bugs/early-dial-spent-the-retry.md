# The early dial spent a session's retry

**Found by** a model that tested earlier fixes.

**How it showed.** On a slow device, GETs failed again at [a bank that limits connections](connection-limit-failed-proofs.md).

**Cause.** If the early dial was polled after the session's own, the session's one retry took that dial's stored failure.

**Fix.** Only a session's first dial may take the early connection, and none is opened after it.

**Test.** `an_offer_that_comes_after_the_sessions_own_dial_leaves_nothing_for_its_retry`.

**Why no test noticed.** The earlier fix's test drops one connection, on a clock that stands still while the client works. So the early dial always came first, and there was never a second failure to inherit.
