# A new cluster that was stopped at once never came back

**Found by** one of four runs of `.ci/faults`. All five replicas stayed in recovery, before any fault.

**Cause.** `cluster up` said that every node was serving once the notaries were, which takes only a quorum of replicas. The tester then kills every node, to put its proxies in place. A founder that has no entry yet can't be told from an emptied disk, so the restarted log waits for its seat. A user's early Ctrl-C did the same, and so could any test that kills a new log.

**How it was confirmed.** The failed run's logs were gone, and 100 plain starts all came back. So we froze one founder 0.25 to 0.5 s after its start, between the founders' first words and their first election. Three of ten clusters then stayed in recovery, and the logs that we read said "the log waits for seat". With a wait for every replica, none of twenty did.

**Wrong guesses.** An earlier freeze only delays the start, since a new log waits to hear from every founder. By the time that a replica logs its leadership, all have their first entry.

**Fix.** A new cluster's `cluster up` waits until every replica serves. The tester waits too, since an earlier release may found its fleet. No fault, limit or check was changed.

**Test.** `a_new_cluster_comes_back_from_a_crash_at_its_first_moment_though_a_founder_was_slow`.

**What is left.** A new log that really crashes in that half second still waits for the operator.
