# A notary that had just lost the log stalled handshakes for 25 s

**Found by** a model that tested borrowers under load and faults.

**How it showed.** Borrowers who were admitted within 2 s of the cut waited 25 s, and one with a PIN lost its login.

**Cause.** The log's confirmation of the id was awaited at the request's tag, after the key exchange.

**Fix.** The set-up's second flight waits for it, so older clients gain too. A template for several notaries now gets spares for lost ones.

**Test.** `a_notary_that_has_just_lost_the_log_costs_a_pin_nothing`.

**Cost.** Where the log's leader is farther from the notary than the borrower is, a session starts later by the difference.
