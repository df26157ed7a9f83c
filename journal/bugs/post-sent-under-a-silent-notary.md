# A POST was sent under the keys of a notary that had gone silent

**Found by** a model that tested borrowers under load and faults.

**How it showed.** A notary froze 0.6 s before the request left. The borrower had missed two heartbeats and set up a spare, and sent the POST all the same.

**Cause.** A sealed POST rests for a second after its rehearsal, and nothing looked at the notary afterwards.

**Fix.** [The gate](../one-gate.md) holds the request until the notary has been heard within 0.3 s, or a spare takes over.

**Test.** `a_sealed_post_is_held_while_its_notary_is_silent_and_goes_to_whichever_can_finish`, and `strikes`.
