# Leased nodes never served again after log time was reset

**Found by** a model that tested the fleet's core.

**How it showed.** Log time was ahead for longer than a lease, and was reset. Leased notaries and relays then rejected every lease.

**Cause.** They judged an offer by the last log time that they had heard, and the log talks to no node whose lease has run out.

**Fix.** While the log is out of reach, a node also takes a lease that is better by its own clock.

**Wrong guesses.** Taking any offer would let a registrar's wrong clock replace a working lease during an outage of the log.

**Cost.** None.

**Test.** `a_node_that_last_heard_a_wrong_log_time_renews_its_lease` in `crates/net/src/lease/lessee.rs`.
