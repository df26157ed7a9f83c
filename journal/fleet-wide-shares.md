# Tenants' shares of the whole fleet

This extends [the turns of many tenants](many-tenants.md).

## The problem

[With 200 notaries](fleet-at-full-size.md), tenants within their share waited 48.6 s at the p99 of a flood. With two notaries and the same 24 tenants it had been 4.9. Such a tenant sends each notary a borrower every 8 s, and its turn there comes every 7. By chance it is often over its share at one notary, is refused, and gets a hint that is several turns long. Spreading a tenant over more notaries is like having more tenants.

Even its median was 5.2 s, since an admitted session shared the core with a second's worth of the flood's.

## Options

| Option | Verdict |
|---|---|
| A longer memory at each notary | Not built. It would take minutes to tell the tenants apart |
| Short hints for tenants with few borrowers away, so that they try other notaries | Not built. Middling tenants would do the same, and refusals already cost 14% of the goodput |
| Pass counts around in the sample of other notaries | Not built. Sixteen notaries still see too few of a small tenant, and every sample would grow |
| **Full notaries report to the leader, which divides** | Chosen. It costs nothing while there is room, and a flood in one region is divided among the notaries that it fills |

Heavy tenants first went last in line. [A review](reviews/shares-archive-and-monitor.md) showed that one false report could then starve any tenant, so their turns are now only put back by a dozen sessions. A count must pass the share by one standard deviation, or chance would mark small tenants.

## Figures

Simulated, with 18 notaries in three regions, 300% for 70 s and one seed. Cells give the p50 and the p99 of tenants within their share.

| | 24 tenants, Zipf | 1,000, Zipf |
|---|--:|--:|
| Turns only | 3.8; 45.0 s | 15.5; 53.6 |
| Reports from the first refusal on | 3.0; 10.1 | 4.9; 50.7 |
| From when a notary is full | 3.0; 5.6 | 4.7; 51.0 |
| **The same, if half as much again is asked for as is served** | 2.9; 4.9 | 4.7; 51.0 |

**The third row made other things worse.** Near capacity some notaries are always full, and more borrowers come to those than they serve. So the largest tenant was heavy with no flood. After a region's loss at 90% of what was left, its neighbour's p99 rose from 4.2 s to 4.6, as the mean of six seeds. With the margin it is 4.2 again.

With [200 real notaries](fleet-at-full-size.md#the-second-run-at-36aeae25-on-zen-3) and 24 tenants, the p99 fell from 48.6 s to 7.7, and the median from 5.2 to 3.3. The bounded penalty came later, and changed neither simulated cell.

The p99 among 1,000 tenants is still missed. Eighteen notaries serve each of them about one borrower in ten seconds, which is again too few to judge by. We didn't get a figure for 200 notaries, whose simulation takes over ten minutes.

## Where the wait among 1,000 tenants comes from

These are simulated as above, with a greeting of 0.9 ms and one seed, for tenants within their share.

| Notaries; tenants | A share, in borrowers for each 10 s | p50; p99 | Refusals for each 100 borrowers |
|---|--:|--:|--:|
| 18; 24 | 47 | 2.6; 3.6 s | 0 |
| 18; 100 | 13 | 2.8; 5.9 | 0.4 |
| 54; 1,000 | 6 | 3.1; 10.8 | 1.2 |
| 18; 1,000 | 2 | 3.4; 32.0 | 6.5 |

So the p99 is a refused borrower's hint, and refusals follow how few borrowers the leader has to judge a tenant by. At 1,000 proofs a second a share is 18, so we expect about 5 s there, but haven't run that.

We guessed that the refused were light tenants' borrowers, who get hints as long as a heavy one's. Hints of 2 s for any tenant that the leader hasn't named gave 25.6 s with 18 notaries and 11.4 with 54, so we left that out. Our next guess is tenants that chance has made heavy. A higher threshold has no room in a small fleet: in a model of the counts alone, the light tenants already ask for 95% of 18 notaries, and for 107% with a margin of two deviations.

## A test that passed by luck

`full_links_stay_full_in_a_burst_spare_small_tenants_and_recover` wanted a backlog gone by 125 s. Arrivals come from the run's one generator, so any change of behaviour redraws them. The old code failed that limit with three seeds of four, at the same 42.7 proofs a second as the new. The test now computes when its own arrivals are cleared at that rate, which must be by 140 s, and applies the same limits from 3 s before that. Our first version began at the clearing itself, and the review found it easier than the old one.
