# A ticket without a `jti` passed for many

**Found by** the project's own test of saved places.

**How it showed.** The holder of one such ticket could show saved places from many addresses, and keep its tenant's other borrowers out.

**Cause.** The queue told tickets apart only by their `jti`.

**Fix.** Without one it goes by the signature, of which the holder can make no second spelling.

**Test.** `a_ticket_without_a_jti_is_told_from_others_and_has_one_spelling`, with `saved_places_of_one_ticket_at_many_addresses_keep_none_of_its_tenant_out`.

**What is left.** A holder of many tickets and many addresses sends the very hellos that a crowd would, which has really waited. No rule at a notary can tell them apart, and only the issuer can limit tickets. `known_issue_saved_places_at_many_addresses_keep_their_own_tenant_out` shows it.
