# A burst delays its tenant's later borrowers, and the largest tenant bears an overload (open)

**Found by** a model that reviewed [the queue](../reviews/queue.md).

Each follows from another promise. The second has since been [mended for a short backlog](../sharing-a-backlog.md).

**A burst.** In the test, 840 borrowers are left when the burst ends, and the links serve 44 a second. A backlog is worked off oldest first, so someone who comes 10 s later has about 750 ahead, and waits 17 s. Release 0.4.0 served such newcomers first. Its test required the burst's own p99 to be over 30 s, and let 5% fail. Now none fails.

**The largest tenant.** Tenants share a full notary fairly, so those who ask for less than their share don't wait, and the whole backlog is the largest one's. With 70% of the arrivals, it waits up to 1/0.7 times as long as in one line.

**Tests:** `known_issue_a_burst_delays_its_tenants_later_borrowers` is expected to fail, and `tenants_turns_lengthen_the_p99_of_a_mild_overload_by_at_most_a_quarter` passes.
