# The floors under the queue's missed targets

## The problem

[The queue](queue.md#todays-session) missed its targets for a lost region, for goodput at 300%, for disorder at 110% and for the p99 at 80%. We traced the slowest borrowers and computed what an ideal fleet would give. One row improved. **All four are still missed.**

The simulated workload is that entry's, at 2 KB, and no cost in the model changed. Each cell is the median and the worst of seeds 501 to 505, after tuning on 1 to 24.

| | Must | Before | Now | Floor |
|---|--:|--:|--:|---|
| p99 for 30 s without region a, at 50% | 6 s | 9.32; 9.35 | **6.45; 7.26** | 4.7 in an idle fleet |
| Without b | 6 s | 7.55; 7.57 | **7.34; 7.36** | 4.7 |
| Without c | 6 s | 9.65; 9.69 | **9.24; 9.24** | 7.2 |
| Goodput at 300% | 95% | 91; 86 | **91; 86** | At most 91 on average, with three first greetings |
| Disorder at 110% | 1.25 | 1.32; 1.41 | **1.32; 1.41** | A median of 1.24 |
| Disorder with one notary lost | 1.25 | 1.23; 1.36 | 1.23; **1.36** | |
| p99 at 80%, above an idle fleet's | 0.5 s | 0.53; 0.71 | **0.53; 0.71** | A median of 0.39 |
| p99 at 80% in three regions | 2.6 s | 2.34; 2.37 | 2.34; 2.37 | |
| Failures without a region, at 60% | 0 | 0 | 0 | |

## A lost region

These are the slowest borrowers of seed 1, before the change.

| Seconds | a lost | b lost | c lost |
|---|--:|--:|--:|
| A session in the next region, when idle | 4.7 | 4.7 | 7.2 |
| **Going to the farthest region in its place** | **4.3** | **2.5** | **1.8** |
| Further dials, waiting for better greetings, and queues | 0.5 | 0.4 | 0.7 |
| The part of all borrowers who went that far | 5.6% | 7.5% | 17.7% |

Noticing the loss costs a newcomer almost nothing, since it dials all regions at once. The cause was `AWAY_WEIGHT`: a borrower went 4.3 s farther to avoid a queue of 1 s.

The last column below is the p99 of the other regions' borrowers with b lost at 60%, which a test holds under 3.5 s. These are medians of five or nine tuning seeds.

| Option | a | b | c | Neighbours |
|---|--:|--:|--:|--:|
| As it was | 9.31 | 7.56 | 9.63 | 3.23 |
| No weight | 6.24 | 7.26 | 9.20 | **3.83** |
| No weight, and dials count as equal within 30 ms, not a quarter | 6.24 | 6.25 | 9.12 | **4.63** |
| Those 30 ms alone | 9.32 | 7.55 | 9.51 | 3.29 |
| The weight adds at most 1 s | 9.10 | 7.55 | 9.63 | **3.68** |
| A detour beyond 1.25 s weighs as load does | 7.12 | 7.56 | 9.63 | 3.23 |
| And no further dial from afar | 6.27 | 7.35 | 9.22 | 3.18 |
| **And a further dial only if it promises twice its time** | 5.84 | 7.35 | 9.22 | 3.18 |

The 5.84 was partly luck, as the new seeds show. The gain has a price: with a lost, b's own borrowers have a p99 of 3.6 s in place of 3.3 at 50%, and **4.7 in place of 3.5 at 60%**.

Why 6 s is out of reach:

- **Without c,** the nearest notary is 190 ms away. On real TCP, with the log beside the notary, a session takes 1.81, 3.92, 6.09 and 8.07 s at 40, 120, 190 and 240 ms. Those are medians of nine, from `lossy.py --only tls13 --loss 0`, which puts the bank as far as the notary. A log across regions adds 0.4 s.
- **Without a or b,** the next region is at exactly 100%, and the target leaves 1.3 s for its queue. Keeping its own borrowers under 3.5 s at 60% takes a spill from about that queue on. If over 3% of the displaced spill, they are the p99.

Without slow start, the same sessions took 1.65, 3.29 and 4.88 s at the first three distances. So TCP costs 1.2 s at 190 ms, which is the next thing to attack. The model is 0.4 to 0.7 s too slow that far away. With its `SLOW_START` fitted to these runs, at 1.17, the rows are 6.01, 6.58 and 8.22 s. We left it at 1.4, which was fitted to separate machines.

## Goodput at 300%

We expected the model's 1.9 ms for a greeting to be too much. It isn't. A real notary on one core took 1.7 ms for a greeting, a hello and a refusal, and 86 to 102 ms for a proof. That is the scheduler's count, over three spans of 7 s, on a machine with a load of 320.

| Part of a refusal, by `perf` | |
|---|--:|
| The kernel | 31% |
| Ed25519 | 18% |
| `ring`, for the TLS handshake | 12% |
| Allocating and copying | 10% |
| `tokio`; `rustls` | 9%; 7% |
| The rest | 13% |

Caching certificates' checks would save under half of the second row, or about one point of goodput. We didn't build it. A cold borrower has no TLS session to resume.

Three real notaries with `bandwidth_mbit = 400` made 12.5 proofs a second at capacity and 12.1 at 300%, which is 97% where the link binds. Their processor time for each proof rose from 122 to 138 ms, which would be 89% where the core binds. That is one run, and agrees with the model.

A borrower in a flood is greeted about four times while the flood lasts, and 95% allows 2.2. Three of those come before it can know that the fleet is full.

| Option, on twelve seeds | Goodput | Cost |
|---|--:|---|
| **As it is** | 89% | |
| Hints are twice as long | 89% | Disorder of up to 1.74 with a notary lost |
| Hints are at least 25 s | 90% | Disorder of up to 3.0 |
| Two first dials | 93% | Can't try three regions at once |
| Both of those | 95%, and 91 at worst | Disorder of up to 1.94 |
| One first dial | 93% | The p99 at 80% in three regions goes from 2.36 to 2.63 s |

Each pays on usual days for a gain in a flood, so we kept none. Not tried: opening TCP to all candidates, and starting TLS with one at a time. A browser can't do that.

## Disorder, and the p99 at 80%

We ran two ideal queues for 60 s each, on 400 seeds.

| | Median | 5th to 95th percentile | Runs that miss the target |
|---|--:|--:|--:|
| One line for three cores that drift as the model's do: the p99 of the wait at 80% | 0.39 s | 0.26 to 0.70 | 24% |
| One server, and tenants in exact turns: disorder at 110% | 1.24 | 1.14 to 1.35 | 42% |

So an ideal fleet would pass five seeds in a row one time in four, and one time in fifteen. Ours has medians of 0.43 s and 1.29 over 24 seeds.

The disorder comes from the turns: with one tenant it is 1.03, and 1.11 at worst. Giving half of all starts to the oldest of any tenant made it 1.26, three quarters 1.10, and all 1.06. Three quarters would leave a small tenant a quarter of its share in another's flood, so we kept the turns.

Other weights for the backlog and for unfinished sessions, other limits on started work, a longer line and a load without the crowd all stayed within 0.43 to 0.50 s, and 1.24 to 1.28.
