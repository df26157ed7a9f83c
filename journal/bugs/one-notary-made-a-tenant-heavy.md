# One notary could make a tenant heavy everywhere

**Found by** a model that reviewed the queue.

**How it showed.** One report of 65,535 borrowers put a tenant's turns back at every full notary. False sessions could hide a real flood.

**Cause.** The leader added up all reports, whoever sent them.

**Fix.** Each count also keeps a majority vote in one pass, which finds what one notary has reported beyond all others together. That part counts only in the answer to that notary. So a liar can at most double a count elsewhere, and a fleet of one notary still knows its heavy tenants. The messages are unchanged.

**Test.** `one_notarys_word_makes_no_tenant_heavy_elsewhere_and_hides_no_flood`. The cluster's test of demand had one notary accuse a tenant, and now has two.

**What failed.** The first few reports of a mild crowd then passed for a flood in one seed of six, which raised its p99 from 9.0 s to 10.2. A flood must now exceed its threshold by three standard deviations.

**What is left.** A ticket that floods several notaries makes its tenant heavy. Counting each ticket once would hide the flood of a tenant whose borrowers share one. A flood whose hellos all have places isn't seen, so it takes its turns without a penalty. Neither has a test.
