# One set of pages took the notary that the other needed

**Found by** a model that tested the clients.

**How it showed.** With three notaries and a template that asks for two, one crash failed 8 of 33 proofs.

**Cause.** A set took any free notary for its second page, and keeps each that has attested.

**Fix.** A session passes over up to two free notaries, once each, if its set has one. So it finds its set's own, unless that is lost or busy, or the fleet has more to spare. A set that had to spread still gives no notary back.

**Test.** `a_set_leaves_the_third_notary_to_whichever_loses_its_own`.

**Cost.** Up to two more dials for such a session.
