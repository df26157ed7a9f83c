# A slow registrar made its notaries rotate their keys every second

**Found by** a model that tested a fleet with wrong clocks.

**How it showed.** With the registrar's clock 8 hours slow, two idle leased notaries added 59 entries to the log in 15 s, and said that they were ready. No entry can be removed.

**Cause.** A lease is due after a quarter of its term, so each new one was due as it arrived. The node took any lease that ended later than its own, even by a second, and a notary registers a new signing key for each lease.

**Fix.** A lease that is due as it arrives is taken only if it has a third more time left than the one held. Until then the node warns of the registrar's clock. With 8 hours of error, it renews every 4 hours and stays in service.

Refusing every lease that is due would have been simpler, but a fleet would then stop a day after its registrar's clock slipped.

**Test.** `a_slow_registrar_keeps_its_nodes_leased_with_a_few_renewals_a_day`.
