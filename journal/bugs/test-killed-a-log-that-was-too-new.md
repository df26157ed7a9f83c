# The fault tester's fleet never came up

**Found by** one of four runs of `.ci/faults`. All five replicas stayed in recovery, before any fault.

**Likely cause.** To put its proxies in place, the tester kills every node as soon as `cluster up` returns. That waits only for the notaries, and so for a quorum. A log that crashes before its last founder has joined waits for that seat, which is a known issue with this symptom. The run's logs were gone, and 15 further starts all had every founder ready, so the cause isn't confirmed.

**Fix.** The set-up first waits until every node is ready. No fault, limit or check was changed.
