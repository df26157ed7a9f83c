# A template's sessions queued one after another

**Found by** a model that checked the fleet's history under load.

**How it showed.** In a backlog, 4 of 6 borrowers with two sessions gave up while younger ones were served.

**Cause.** The sessions shared a refusal, but only the one that had asked got a place.

**Fix.** They share one key and one place, and a notary honours a place for 16 sessions. Sharing alone wasn't enough, since a notary took a place once.

**Test.** `a_place_that_one_session_earned_is_shown_by_its_sibling`, and the notary's test of places.

**Cost.** One place puts up to 16 sessions ahead in its own tenant's line. Notaries can tell by the key, as they could by the address, that sessions are of one proof.
