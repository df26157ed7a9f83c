# A borrower went back to a frozen relay until its attempts ran out

**Found by** a new test of the npm package, with a relay that freezes and a sound one. The proof failed after six attempts, all through the frozen relay.

**Cause.** A relay that fails is tried last for a minute. An earlier test had asked the sound relay for a server that it didn't allow, so both were in doubt. Equals are tried in the list's order, and each connection begins a new search, which didn't know that the first had just failed again. Any two failures within a minute could do this.

**Fix.** Relays in doubt are ordered by the age of the doubt. `of_relays_that_have_all_failed_the_one_that_failed_last_is_tried_last` fails without that.
