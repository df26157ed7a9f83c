# The promises checked again, for release 0.3.0

A model that wrote none of the product broke a fleet on separate machines, recorded what its borrowers sent and got, and
held that record against [each promise](../docs/spec/promises.md). It did so twice with the same load, seeds, faults and
limits: at `3431890`, and after one fix at `2e820b1`. One later fix to the log's handling of retired keys, `357471f`,
was in neither run.

**All five promises held in both rounds. The time limits did not.** At 80% of capacity, one notary's fault can keep a
borrower waiting for 21 s, where the limit is 5.

## What ran

Five replicas and nine notaries, each a one-core virtual machine, stood in three regions that were 80, 150 and 200 ms
apart. Six relays shared machines with the replicas and one notary. Borrowers had 20/100 Mbit/s and 40 ms on top.
Such machines vary by a factor of two, and their network is a tunnel that uses their own cores.

With 168 borrowers at once the fleet made 68 proofs a second, measured once before round 1. So the load was 54. In each
region, `faults load --rate 2 --mixed --from REGION` sent 4 borrowers a second, counted as 5.4 because their TLS modes
cost more, and `bench` sent the rest. The testers' borrowers included templates of two requests in one session, ready
sessions, POSTs to a bank that stays open, relays and mobile links. None had a link of 1 Mbit/s, and none was a browser.

| Second | What happened |
|---|---|
| 0 | All nodes run 0.2.0, under load from 0.2.0's `bench` and fault tester |
| 8 to 50 | The replicas are upgraded in turn. The leader is killed while two are new |
| 60 to 88 | Six notaries are upgraded, new borrowers begin, and then the last three follow. The load dips by up to half |
| 95, 106, 117 | A notary is killed, one is frozen, and one is cut off, each for 4 s |
| 128, 139 | The leader is killed, and the next one frozen |
| 150, 161 | A notary loses power, and then a replica with its relay |
| 172 | Two replicas and their relays are cut off for 4 s |
| 185 | A replica comes back with its backup from 0.2.0 |
| 197 | A replica comes back empty, and loses power 2 s later |
| 215 | All five replicas lose power for 3 s |
| 245 | `keys rotate` |
| 252 | The middle region's nodes are cut off for 8 s, also from its borrowers |

A power loss here drops every write that was not synced. 0.2.0's tester ended early, so its record was held against
the logs as they were after the last fault.

## Results

| | Round 1 | Round 2 |
|---|--:|--:|
| Promises kept, in each of the four testers' records | All five | All five |
| The testers' proofs, each verified and altered in five ways | 2,438 | 2,448 |
| `bench`'s proofs, each found once in the final log | 10,876 | 10,985 |
| 0.2.0's `bench` borrowers who failed in the upgrade | 0 of 3,386 | 0 of 3,386 |
| Longest pause of the log with a quorum (limit 2 s) | **2.22 s** | 1.95 s |
| Pause when all replicas lost power | 5.6 s | 5.6 s |
| Longest wait of a tester's borrower who lost its notary (limit 5 s) | **5.8 s** | **7.3 s** |
| Of one whom another region served (limit 10 s) | **20.6 s** | **13.3 s** |
| Went to another region with no fault in force (limit 1%) | **6.9%** | **7.5%** |
| The new testers' borrowers who failed | **11** | 1, a POST whose notary was cut off |
| New `bench` borrowers who failed, of 7,671 | **181** | **72** |
| Of those, around the region's loss | 180 | 58 |
| After the power loss on all replicas | 1 | 14 |

The waits of `bench`'s new borrowers in round 2, for all who were under way during each fault:

| Fault | Borrowers | Failed | p50, s | p99 | Over 5 s |
|---|--:|--:|--:|--:|--:|
| Notary killed | 316 | 0 | 2.97 | 16.6 | 77 |
| Notary frozen, 11 s later | 344 | 0 | 2.67 | 16.6 | 73 |
| Notary cut off | 285 | 0 | 2.41 | 10.1 | 12 |
| Leader killed | 241 | 0 | 2.21 | 9.1 | 4 |
| Leader frozen | 265 | 0 | 2.31 | 5.2 | 3 |
| Notary loses power | 261 | 0 | 2.26 | 5.3 | 6 |
| Replica loses power | 244 | 0 | 2.29 | 4.7 | 0 |
| Two replicas cut off | 299 | 0 | 2.90 | 6.2 | 24 |
| Old disk | 317 | 0 | 2.37 | 5.8 | 12 |
| Empty disk, and power loss | 460 | 0 | 2.96 | 11.0 | 89 |
| All replicas lose power | 188 | 5 | 6.41 | none | 161 |
| Region lost | 449 | 53 | 5.07 | none | 173 |

## What went wrong

**A region stayed shut after its cut had healed (round 1, fixed).** In the 3 s periods after the heal, its notaries made
0, 4, 10, 18, 25, 31 and 37 of `bench`'s proofs, where about 40 is usual, and gave hints of up to 18 s. They had
[taken the cut for a full link](full-links.md#a-cut-link-is-not-a-full-one). In round 2 the same periods had about 4, 24, 35 and 48.

**At 80%, long waits come from being refused and going far (open).** From second 90 to 210, which had only single faults,
273 of 4,494 borrowers waited over 5 s in round 2, and another region served 261 of those. The p99 there was 8.9 s, and the
longest wait 21.3 s. One notary is a third of a region, so its loss overloads that region, and the backlog outlasts the fault.
The operator's guide allows only 64% for riding out one notary of five. Round 1 did better in that stretch: 72 over 5 s,
a p99 of 5.7 s, and 10.5 s at most. We don't know why. Capacity wasn't measured again, so slower hosts may be the cause.

**Borrowers still fail after the fleet is whole again (open).** All 72 gave up after about 15 s of refusals, seconds
after their fault had ended, while the fleet worked off its backlog. Notaries favour newcomers over those who have
been refused, which is the likely cause. The tester counts such aftermaths as having no fault, which also raises its share of far borrowers.

**A POST still waits 10 s if only its own route stays open.** The tester's first bank did that, and its median was 10.7 s.
The borrower's guide says so. The rounds used a bank that always stays open.

**One start of round 1 was abandoned, through the checker's mistake.** It wiped the replicas and founded the log anew with
the same keys, while the log from the capacity run was still up. Four replicas of 0.2.0 later found that their first 3,413
entries were not the ones that a quorum had signed, and stopped, as they should.

[The runs at scale](fleet-runs.md#release-030) are on their own page, and so is [the review of replaced tests](reviews/replaced-tests.md).
