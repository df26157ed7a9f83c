# A notary's own page of the fleet stayed green without relays or ticket issuers

**Found by** a model that used the page as an operator.

**Cause.** Only the operator's folder says who is enrolled, and a notary passed an empty list. So nobody was ever missing. The page also kept its figures for 10 s after a refresh had failed.

**Fix.** A notary remembers the nodes that its page has shown and the issuers whose tickets it has taken. Where that leaves doubt, the page isn't green. A failed refresh withdraws the figures at once.

**Not chosen.** A list of members in the notary's folder would be stale at the next enrolment. If each notary surveyed the fleet unasked, the leader's work would grow with the square of their number. The leader could remember who left, but forgets at each election, and knows no issuers.

**Tests.** `a_notarys_own_page_misses_the_nodes_that_have_left_until_they_are_revoked`, `a_notarys_own_page_is_red_from_its_issuers_revocation_until_it_meets_another` and `web/test/fleet-page.test.ts`.
