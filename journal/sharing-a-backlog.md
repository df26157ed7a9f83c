# Sharing the backlog of a lost region

This changes the turns and hints of [many-tenants.md](many-tenants.md).

## The problem

[At full size](fleet-at-full-size.md), the p99 for 30 s after the leader's region was lost at 80% load was 21 s. The backlog and a far session explain 12. `fleet-sim` gave 23 s for that fleet, so we traced it there.

| Simulated, with 48 notaries at 120% | p99 |
|---|--:|
| 24 tenants of Zipf weights | 18.4 s |
| One tenant | 13.2 |

**The largest tenant had the whole backlog.** It sent 26% of the borrowers, and every other tenant passed it. With 200 notaries, its median was 15.7 s while the eighth tenant's was 3.9. Dials, refusals' handshakes and the spread between regions were small beside that.

**Hints assumed that the crowd would go on coming.** On six real notaries at about 160%, the slowest slept for over 40 s on one hint, behind a backlog of 15 s. The survivors were 10% idle.

## Options

These are simulated p99s for 48 notaries and three seeds. The columns are the notaries' speed, as a multiple of 0.6.0's, under the same load.

| | 1.0 | 1.05 | 1.1 |
|---|--:|--:|--:|
| Turns alone | 20.2–23.2 s | 19.0–21.2 | 14.3–19.9 |
| Hints of at most 3 s | 21.3–23.6 | | |
| A line that is 2 s longer | | 16.5–19.7 | 15.0–17.3 |
| All share the first 2 s, with those hints | 18.0–22.0 | | |
| **All share the first 4 s** | 15.6–20.9, with those hints | 9.3–10.8 | 8.0–8.8 |
| The same, with the longer line | 10.5–20.6, with those hints | 9.1–9.7 | 7.8–8.6 |
| All share 6 s, with both | 10.2–15.5 | | |

Sharing 6 s would keep a small tenant near 10 s in any mild overload, even one that another tenant causes. So a hello now passes an older one after 4 s, and at once if the leader has named a flooding tenant or says nothing. Small tenants are refused no sooner than before.

A hint is now at most the work of all whom the notary has turned away. In a simulation of the six notaries, that took the p99 of six seeds from 32–55 s to 30–38, together with the sharing. The sharing alone gave 27–50. Goodput at 300% was 57.0 and 57.2 proofs a second, against 57.7 and 56.1.

## At full size, simulated

200 notaries get 542 borrowers a second, and lose region b. Both columns have the same arrivals, and one seed.

| Notaries' speed | Load on the rest | p99 before | After | The eighth tenant's, before | After |
|---|--:|--:|--:|--:|--:|
| 1.0 | 120% | 23.1 s | 19.3 | 8.1 | 10.3 |
| 1.1 | 109% | 13.7 | 8.8 | 7.6 | 8.1 |
| 1.2 | 100% | 6.6 | 6.5 | 6.2 | 6.3 |

So 12 s needs notaries that are nearly a tenth faster. At 120% the backlog outgrows the shared 4 s, and the rest is the largest tenant's again.

## Without a fault

At 80% the simulated p99 is 2.89 s, against 2.45 when idle. With notaries a fifth faster it is 2.61, so a better choice could save about 0.2 s. We added a notary's own time for a session to its load, so that slow machines would be avoided. That gave 3.0 greetings for 2.3, and a p99 of 2.93 to 3.09.

## The simulation's luck

Arrivals came from the same generator as every decision, so each change redrew the load. Two tests failed for that: one judges only the arrivals, and the other's limit of 10 s is exceeded by one seed in ten, before and after. Arrivals and machines' speeds now have streams of their own. No limit or seed changed, but each seed's load did, once.

The borrowers who exceed that limit have gone to the farther region. Counting the whole difference between two dials, with no allowance for noise (`ced8d0e2`), left them at 5 seeds of 48 against 4, and delayed the nearer region's own borrowers. We took it back.
