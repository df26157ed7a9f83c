# Waits beyond the limits when a small fleet is nearly full (open)

**Found by** a model that checked the promises under faults, with nine notaries in three regions at 80% of capacity.

**How it shows.** After a notary is lost, some borrowers wait over the promised 5 s. After a region is lost, some wait over 10 s. In 0.3.0
about 1% also failed after the fleet was whole again.

**What was fixed.** The failures, and the worst waits. Refusals during an outage used up a borrower's 15 s and lowered its priority, and
newcomers went first. A borrower now has 60 s, and notaries serve the longest waiter first: see [backlogs.md](../backlogs.md).
[Weak links](weak-links-close-a-notary.md) gave the same symptoms.

**What remains.** When one of a region's three notaries stops at 80% load, the other two are offered 120% until it is back, and a queue forms.
In simulation the longest wait is then 5.5 s, and 15 s when a whole region is away for 8 s. No rule of admission can mend that without
refusing borrowers, which another promise forbids. It takes more spare capacity, or a cheaper session.

A borrower whom another region serves misses 0.2.0's promise of 5 s at any load, since a session's round trips alone take 5 s at 200 ms.
Release 0.3.0 gave such borrowers 10 s, after a time in which its checker exempted them. A protocol with two fewer round trips was
[built and dropped](../dropped-speed-work.md), and missed 5 s too.

**Tests.** `the_backlog_of_an_outage_is_worked_off_oldest_first`. Expected to fail:
`known_issue_near_capacity_a_lost_notary_costs_over_five_seconds` and
`known_issue_another_region_takes_over_five_seconds_at_any_load`.

With [the queue](../queue.md), a lost region costs about 10 s, a little more or less by the seed.
