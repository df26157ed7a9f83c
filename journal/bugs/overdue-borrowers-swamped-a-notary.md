# In a flood, borrowers who kept coming back took all of a notary's time (open)

**Found by** a model that [flooded a fleet of machines](../regions-on-machines.md), where smaller tenants suffered too. We traced it in `fleet-sim`, with a greeting that costs 8 ms.

**How it showed.** At three times its capacity, the simulated fleet fell from 27 proofs a second to 1 within 90 s. Tenants with 9% and 1% of the arrivals lost 43% and 11% of their borrowers.

**Cause.** A hint is the time that those who were refused earlier will take. Nobody counted a borrower who came back at that time and was refused again, so each such borrower got the shortest hint, 2 s. Their greetings slowed the notary, which made more of them overdue. In the end nine hints in ten were the shortest.

**Tried, and left out.** Each line counted them. Eight got the shortest hint, and then two for each session that it started. In `Queue::turn_away`, for a borrower with nobody ahead:

```rust
line.overdue = line.overdue.max(line.passed) + bytes / 2;
let ahead = (line.overdue - line.passed).saturating_sub(8 * (bytes / 2));
```

| Simulated, seeds 1 to 6 | Without | With |
|---|--:|--:|
| Failures of the 9% tenant in that flood | 32 to 43% | 0 to 0.3% |
| Proofs a second after 90 s, on seed 1 | 1 | 15 |
| The p99 from 125 to 130 s in `full_links_stay_full_in_a_burst_spare_small_tenants_and_recover` | 2.0, 6.7, 6.1, 9.0, 2.0, 3.3 s | 6.8, 6.7, 2.6, 1.9, 5.7, 2.5 s |

One return for each start, and none at once, took the longest wait after a burst from 40 to 56 s. Eight for each start still failed 2% of that tenant.

So the change ends the collapse, but it fails the test in the last row, which allows 2.2 s on seed 1. That test's limit seems to fit its seed: four of the six miss it without the change. We had no time to replace it with one as strict, or to flood real processes, and we didn't tune the constants until seed 1 passed. Those two steps are what the change needs.

**What it would leave.** Greetings still take over half of that fleet's time, and a small tenant waits up to a minute. A greeting comes before the ticket, so tenants can't take turns at it. We don't know that this cause was the machines'. Their tenant that lost borrowers asked for 60% of the capacity, which is more than its share.

**Tests,** expected to fail: `known_issue_a_flood_fails_a_small_tenants_borrowers_if_connections_are_costly` and `known_issue_a_floods_greetings_delay_a_small_tenant_if_connections_are_costly`.
