# The fleet's targets, on one machine

## The method

Release builds of 0.5.0 and of `e782eaca` ran in turn on a machine with 32 virtual AMD EPYC cores and nothing else. **Each figure is one run.** Borrowers were cold, on `bench`'s ideal 20/100/40, in TLS 1.3, with requests of 2, 2, 4 and 8 KB. Every proof was verified. `e782eaca` has [the new queue](many-tenants.md), [the new choice](displaced.md) and a cheaper session, but its client didn't yet choose a plan by its path.

For capacity and floods, `tools/scale/scale.py` ran four fleets at once. Each had two notaries on a core each, and six cores for its replicas and its generator, which used 71 to 86% of them. So nearly every core was busy, and a core was slower than on an idle machine. Regions ran under `bench --distances a:b=80,b:c=150,a:c=200 --replicas 5`, with six notaries of one thread, at a share of each build's own capacity.

| | Must | 0.5.0 | Now |
|---|--:|--:|--:|
| Proofs a second for each core, in the four fleets | 9 | 5.3 to 5.8 | **6.5 to 6.9** |
| p99 at 80%, in three regions | 2.6 s | 3.09 | **3.16** |
| p99 for 10 s after one of four notaries freezes, at 80% | 3.5 s | 3.07 | 3.14 |
| p99 for 30 s without c, at 50% | 6.5 s | 8.72 | **7.66** |
| The same without a | | 5.88 | 5.46 |
| Failures in those rows | 0 | 0 | 0 |

At 80% and 50%, the new build carried 29% more borrowers than the old.

| Tenants, at 300% for 70 s | Goodput, 0.5.0 | Now | Refusals of a borrower | Now | p99 within the share | Now |
|---|--:|--:|--:|--:|--:|--:|
| 70, 20, 9 and 1% | 110% | 95 | 1.7 | 1.1 | 7.9 s | **5.3** |
| 24, Zipf | 82 | 93 | 6.3 | 1.2 | 28.9 | 4.9, of 33 borrowers |
| 24, even | 86 | 89.8 | 8.5 | 1.2 | | |
| 1,000, Zipf | 103 | 100 | 3.0 | 1.1 | Some fail | **49** |

The musts were 90% and 5 s. A goodput over 100% shows the noise in a capacity that was measured for 25 s: the four fleets differ by up to 9%. Against the mean of the four, the old build made 106, 85, 90 and 99%, and the new one 97, 91, 92 and 97%. With two notaries a borrower has few to ask, so larger fleets meet more refusals.

The first row's capacity of 0.5.0 is lower than the 6.5 that a dedicated core gave earlier, so the new one is probably low too. We didn't measure by how much.

## The simulation

`fleet-sim` made every far session wait for 27 round trips, and stretched 22 of them by 1.4 for slow start. Against these runs it was 22 to 67% too slow for a lost region. It now takes the count from the session's plan, and slow start is an option. The default of 1.5 is fitted to 0.5.0 on the kernel's TCP, where 200 ms more cost 6.3 s.

These are medians of seeds 1 to 3, with `--slow-start 1 --tls13 --towers --own-time 270ms`. Capacity is an input, set from the measured one. A greeting took 0.9 ms in the regions' rows, and 1.5 in the floods'. We changed the model after seeing these same runs, and have no others to check it on.

| | Real | Simulated |
|---|--:|--:|
| p99 at 80% | 3.16 s | 2.97 |
| p99 without c | 7.66 | 7.84 |
| p99 without a | 5.46 | 5.81, and 7.85 in one seed |
| Proofs a second in the four floods | 13.0; 12.1; 12.3; 13.0 | 12.4; 12.2; 12.5; 12.6 |
| Borrowers who fail in them | 39 to 41% | 36 to 39% |
| p99 within the share, among 4; 24; 1,000 | 5.3; 4.9; 49 s | **3.4; 6.5**; 48 |
| Refusals of a borrower | 1.1 to 1.2 | **2.8 to 3.4** |

The bold cells miss our goal of 20%. We haven't traced them. `bench` counts no refusals for a borrower who fails, which may explain much of the last row. It also means that the real counts above are too low, for both builds.

The simulation of 0.6.0, with the same options and seeds and a capacity of 6.7, gives 3.10 s at 80%, 6.89 without c and 6.50 without a. In floods of 4 and 24 tenants it makes 13.1 and 12.5 proofs a second, with 2.7 and 4.2 s within the share. After a freeze it gives 2.8 s, and 4.7 in one seed. The real runs weren't repeated, so these differences include those of the builds.

[The fleet at full size](fleet-at-full-size.md) answers what one machine can't.
