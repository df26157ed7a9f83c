# A real queue

This replaces the rules in [backlogs.md](backlogs.md), [full-links.md](full-links.md) and [spare-room.md](spare-room.md). [The specification](../docs/spec/notary.md#admission) has today's.

## The problem

A refused borrower had no place in line, and after two long hints it lowered its own priority. So the newest went first: a tenth too many borrowers took the p99 from 3 s to 37, where the same proofs oldest first gave 10. The notary also ran experiments to find its own link's rate, and each wrong guess had earned a special case.

## Three ways to wait

Commit `67597ec8` has all three, as `fleet-sim --waiting`.

- **Held.** A hello waits on its connection for up to a minute. The client of that commit still gives a notary 10 s, so this ran only in simulation.
- **Refused.** Nobody waits on a connection. A refusal carries a place and a hint, and the notary leaves room for older borrowers who are due back.
- **Both.** The last 4 s of the line are held, and the rest are refused with a place.

These are simulated: medians of seeds 101 to 107, after tuning on 1 to 7. Banks speak TLS 1.3 at 15 MB for 2 KB, requests have 2, 2, 4 and 8 KB, and tenants 70, 20, 9 and 1%. There are three notaries unless a row says otherwise. *Disorder* is the p99 over that of the same proofs served oldest first.

| | Must | Held | Refused | **Both** |
|---|--:|--:|--:|--:|
| p99 at 80%, above an idle fleet's | 0.5 s | 0.28 | 0.25 | 0.28 (0.15 to 0.70) |
| p99 at 80%, 30 notaries in three regions; idle, it is 2.72 | 2.6 s | 3.05 | 3.05 | **3.05, missed** |
| Disorder at 110% | 1.25 | 1.24 | 1.29 | 1.18 (1.14 to **1.35**) |
| The same with one tenant, for 60 s; for 240 s | | 1.05; 1.04 | 1.11; 1.28 | 1.07; 1.01 |
| Disorder at 80% with one notary lost | 1.25 | 1.21 | 1.07 | 1.24 (1.10 to **1.37**) |
| Goodput at 300% | 95% | 89 | 90 | **90, missed** |
| The smallest tenant's p99 then | | 4.6 s | 5.3 | 4.3 |
| p99 for 30 s without region a; b; c, at 50% | 6 s | 6.2; 6.0; 9.6 | 6.3; 6.1; 9.6 | **6.2; 6.0; 9.6, missed** |
| Failures without region b, at 60% | 0 | 0 | 0 | 0 |
| Longest wait, a burst of 80 behind 100 Mbit/s in TLS 1.2 | No failure | 41 s | 53 | 43 |
| The same with no `bandwidth_mbit` | | 53 s | 1% fail | 53 |
| Longest wait, a region lost for 8 s at 80% in TLS 1.2 | 10 s | 9.1 | 13.9 | 9.1 |

Refusals alone lose when room frees up at a moment that nobody foresaw. Holding is as fair as both, but keeps a connection for each of a flood's borrowers, ties each to one notary for a minute, and loses its place with that notary. So we kept both.

## Before the review

[The review](reviews/queue.md) changed two rules and undid one change to the choice. It also found that the 9.1 s above depends on the seed.

Simulated, as medians and ranges of seeds 301 to 307:

| | Must | Measured |
|---|--:|--:|
| p99 at 80%, above an idle fleet's | 0.5 s | 0.41 (0.21 to **1.32**) |
| p99 at 80% in three regions | 2.6 s | **3.04** |
| Disorder at 110%; with one tenant | 1.25 | 1.25 (1.16 to **1.43**); 1.06 |
| Disorder with one notary lost; with one tenant | 1.25 | 1.16 (1.04 to **1.35**); 1.02 |
| Goodput at 300% | 95% | **92** |
| p99 for 30 s without region a; b; c | 6 s | **9.3; 7.5; 9.6** |
| Failures without a region, at 60% | 0 | 0 |
| 200 notaries at 1,000 a second, three seeds | No failure | None, and a p99 of 3.0 s |
| The same at 600, losing a; b; c | No failure | None, and 7.7; 7.5; 9.6 s |

Real processes ran on one shared machine, under `tools/bench/narrow.py` with 100 Mbit/s for each notary. Each cell is one run.

| | 0.4.0 | Now |
|---|--:|--:|
| Three notaries at 110% in TLS 1.3, 270 borrowers | 4 fail | None fails. The p99 is 20.9 s, a disorder of 1.09 |
| One notary at 70% and a burst of 80, 236 borrowers | 50 fail | None fails, in two runs. The p99 is 46 s, a disorder of 1.01 |
| The same with no `bandwidth_mbit` | 143 fail | None fails. The p99 is 81 s, and 53 sessions are lost on the way |
| 141 borrowers on 2/8/120, at an unstated 1 Gbit/s | Not run | None fails. The p99 is 18 s |

Goodput at 300% and the regions weren't run on real processes.

## The misses

- **Tenants' turns cost a sixth.** The largest tenant bears the whole backlog, at two thirds of the rate. Seeds 201 to 205 gave a disorder of 1.20 to 1.38 over all borrowers.
- **Distance.** A session 150 ms away takes over 7 s in an idle fleet. Only fewer round trips can meet the rows for regions.
- **Greetings.** The model charges 1.9 ms for each, as fitted to virtual machines, and a flood's borrower costs about five. The old rules make 89% in the same model. At 0.5 ms the queue makes 97%.

## What each change gave

| Choice | One way | The other |
|---|---|---|
| Disorder at 110% for 240 s; refusals in the burst | The hint is how much younger a borrower is than the line: 1.18; 520 | **It is the work of those refused before: 1.01; 279** |
| Goodput at 300% | Hints have 0.5 s to spare: 87% | 1.5 s: 92%, but under 90% in a flood of prepared sessions. **2 s** keeps that above 90%, as do 1.75 to 3 s, and still misses 95% here |
| The smallest tenant's p99 then | Threads go by a hello's arrival: 6.0 s | **By its start: 4.3 s** |
| p99 at 80% | 0.5 s of work may start: 2.72 s | **1 s: 2.54 s** |
| The same | The load ignores running sessions: 2.74 s | **It counts a part of them: 2.50 to 2.54 s** |
| The next region's p99, with b lost at 60% | Borrowers from afar weigh load as others do: 5.0 s | **Fourfold on their first try: 3.3 s** |

The first table predates the last row, which costs the lost region's borrowers what it spares their neighbours.

## Wrong guesses

- That `choice/` could shrink to a page. Its demotion and its guess of a refusing load are gone. The rest finds the near region, or guards against a lying notary.
- That a link can carry 16 s of downloads at once, as the model's does. A real one with a small buffer stalled, and 525 sessions were left by their borrowers. The window now narrows with each such loss.
- That the simulation checks the node. Only real processes showed that the node never started its queue's timer, and that a borrower whose place was used up got no new one.

We gave up quick sessions on a full link whose rate isn't stated. They took under 5 s with the experiments, and take up to 25 s now, with their wait in line.

## Today's session

[link-window.md](link-window.md) won those back in simulation. These rows are simulated with `--tls13 --towers --own-time 270ms --link-mbit 1000 --stated`, which takes 1.47 s when idle, as a real session does. The plan counts 11.5 MB of its 11.86. Capacity is still an input, of about 7.2 proofs a second for each core. There are three notaries, or 18 in three regions. Each cell is the median and the worst of seeds 401 to 405, after tuning on 1 to 6.

| | Must | 2 KB | 2 to 8 KB |
|---|--:|--:|--:|
| p99 at 80%, above an idle fleet's | 0.5 s | 0.49; **0.72** | 0.38; **0.59** |
| p99 at 80% in three regions | 2.6 s | 2.35; 2.41 | **2.82; 2.86**, and 2.57 when idle |
| Disorder at 110% | 1.25 | **1.27; 1.41** | **1.28; 1.37** |
| Disorder with one notary lost | 1.25 | 1.13; 1.22 | 1.17; **1.30** |
| Goodput at 300% | 95% | **90; 83** | **94; 86** |
| p99 for 30 s without region a, at 50% | 6 s | **9.3; 9.3** | **9.4; 11.5** |
| Without b | 6 s | **7.6; 7.6** | **9.3; 9.4** |
| Without c | 6 s | **9.6; 9.7** | **11.6; 11.7** |
| Failures without a region, at 60% | 0 | 0 | 0 |

With 200 notaries and 2 to 8 KB, nobody failed in any of the five seeds. At 1,000 a second the p99 was 2.75 s. At 600, the worst p99 for the 30 s after losing a, b or c was 6.8, 9.5 or 12.1 s. Those runs predate the last four changes to the link's window.

We tried these on 2 KB, with seeds 1 to 3, and kept none:

| Change | Gain | Cost |
|---|---|---|
| A cold borrower dials one notary in each region, not two | Goodput at 300% goes from 87 to 90% | The p99 at 80% goes from 0.43 to 0.65 s above idle |
| Hints are half as long again | 89% | None seen, but the gain is within the seeds' spread |
| One dial, and hints twice as long, up to 90% of the borrower's patience | 94% | Disorder with a notary lost goes from 1.26 to 1.30, and at worst 1.48 |
| `AWAY_WEIGHT` is 2; or 1 | Without a, 5.9; 6.2 s. Without b, 7.5; 7.3 s | At 2, one seed still gave 9.3 s. At 1, the next region's own borrowers wait over 3.5 s |

Three first greetings for each of three borrowers already cap goodput at 92%, before anyone comes back. So that row needs a cheaper greeting, and the regions' row needs fewer round trips. [queue-floors.md](queue-floors.md) checks both claims.
