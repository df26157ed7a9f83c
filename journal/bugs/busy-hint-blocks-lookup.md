# A POST's logged attestation wasn't fetched from a notary that had been busy

**Found by** a model that checked a record of the fleet under faults.

**How it showed.** One notary refused a borrower, with a hint of 30 s. Another admitted it, logged the attestation and died. The client sent no lookup, and gave up after 10 s.

**Cause.** One time, `not_before`, held back every kind of request to a node.

**Fix.** Lookups have their own, which only a failed dial or a refused lookup sets.

**Wrong guess.** We first freed sessions from a refused lookup's hint too. An existing test rightly objected: a notary that has no log for a lookup has none for a session.

**Test.** `only_a_refused_lookup_holds_back_the_next_lookup` in `crates/decisions/src/choice/tests.rs`.
