# Small tenants shared the largest's backlog

**Found by** the simulation, as a cost of [sharing a backlog](../sharing-a-backlog.md).

**How it showed.** At 110% load, tenants with 9% and 1% of the borrowers waited as long as the largest did.

**Cause.** No hello passed an older one in its first 4 s, however little that would have cost the others.

**Fix.** The smallest tenants pass at once, as far as they have together had a quarter of the notary's last 128 sessions.

These are medians of simulated p99s, over three to six seeds.

| Who passes at once | 9% tenant | 1% tenant | All, at 110% | All of 24 tenants, with a region lost |
|---|--:|--:|--:|--:|
| Nobody | 6.9 s | 6.6 | 7.7 | 8.2 to 8.6 |
| Each tenant with under 7% | 7.0 | 3.3 | 8.1 | 9.4 |
| Each with under 15% | 3.3 | 3.3 | 8.2 | 12.0 |
| **The smallest, up to a quarter together** | 3.4 | 3.4 | 7.9 | 8.5 to 8.7 |

**Tests.** `the_smallest_tenants_hardly_notice_a_mild_overload` and `a_small_tenant_shares_no_wait`.

**What is left.** The tenant with 20% still shares the wait, where 0.6.0 spared it: `known_issue_a_tenant_with_a_fifth_of_the_borrowers_shares_a_mild_overload`. Sparing it too brings back [a disorder of 1.32](../queue-floors.md#disorder-and-the-p99-at-80).
