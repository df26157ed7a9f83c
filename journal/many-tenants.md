# A flood by many tenants

## The problem

Every test of [the queue](queue.md) had four tenants. With 24, a flood fed itself, for two reasons.

- A tenant's forecast lived in its line, and was dropped when the line emptied. With as many tenants as places, lines empty all the time. Hints fell to 2 s, and the refused kept coming back.
- A tenant always kept its last hello. With hundreds of tenants the queue had no bound, and hellos left it after 8 s with a hint of 0.5 s.

Plain turns also can't protect a small tenant from many large ones: behind 24 others, its turn is seconds away.

## The design

`admission/tenants.rs` keeps an account for each tenant, apart from its line. Turns are start-time fair queueing with a bounded credit, so an account that has no debt and nobody away holds nothing, and is dropped. That is also its expiry.

| Option | Verdict |
|---|---|
| Keep emptied lines | Restores the forecast, but needs an expiry, and leaves the queue unbounded |
| Serve the tenant with the least use in the last half minute | The largest honest tenant would starve until a new flood had caught up with its history. Not built |
| **Fair queueing, with a credit** | History counts only while tenants compete |

## Figures

These are simulated: four notaries of 10 proofs a second, 0.9 ms for a greeting, requests of 2, 2, 4 and 8 KB, and 300% for 70 s. Each cell is the mean of seeds 1 to 4, on which we also tuned. Cores drift, so goodput varies by about two points. *Zipf* weights are 1, 1/2, 1/3 and so on.

| Tenants | Goodput before | With accounts | Final | Refusals of a borrower before | With accounts | Final |
|---|--:|--:|--:|--:|--:|--:|
| 70, 20, 9 and 1% | 92% | 93 | 93 | 3.5 | 3.6 | 2.8 |
| 4, even | 92 | 90 | 92 | 3.8 | 3.8 | 2.8 |
| 24, Zipf | 86 | 92 | 93 | 10.7 | 3.6 | 2.7 |
| 24, even | 76 | 91 | 93 | 17.9 | 4.0 | 2.9 |
| 1,000, Zipf | 87 | 92 | 91 | 9.7 | 3.9 | 2.9 |
| 1,000, even | 91 | 91 | 92 | 5.8 | 7.1 | 4.2 |

A tenant counts as *within its share* if it asks for at most four fifths of what a fair division would allow it. Nearer to all of it, its own queue grows as any does.

| Change | p99 within the share, with 70, 20, 9 and 1% | With 24, Zipf |
|---|--:|--:|
| A credit of 8 sessions | 4.9 to 6.8 s | 7.9 to 12.2 |
| Borrowers who are away count against their tenant's turn | 4.5 to 6.3 | 7.4 to 11.2 |
| A credit of 32 | 3.4 to 6.4 | 7.9 to 11.2 |
| **A credit of 24, longer hints, and loads beyond 8 s count alike** | 3.2, 3.3, 3.4 and 7.9 | 7.9, 10.1, 10.5 and 27.7 |

Hints of up to 45 s and three quarters of the remaining patience, in place of 30 s and half, took refusals from 3.5 to 2.4 for each borrower, and added about a point of goodput.

## Wrong guesses

- That small tenants' slowest borrowers had been refused. Almost none had. In a flood a notary's load is mostly the large tenant's crowd, so everyone's first hello went to whichever notary had the smallest crowd, and there a small tenant was over its share. Loads beyond 8 s now count alike.
- That the cure for costly refusals is a cheaper one. A refusal has a TLS handshake and up to five signature checks. Caching the two certificates' checks would save [about a twelfth](queue-floors.md#goodput-at-300), and we didn't build it. Their number was the fault. What is left is mostly first greetings, which come before anyone knows that the fleet is full.

## What is missed

With 1,000 tenants of Zipf weights, those within their share have a median of 7 s and a p99 of 48. Each sends a notary less than one borrower a minute, so nothing there tells it from a tenant at three times its share. Sharing accounts through the log would help only after a minute or so: in a flood's first ten seconds, more tenants ask for their first session than the fleet can serve. Even exact counts would not do: 99% of those borrowers are among their tenant's first four in 70 s, and serving every tenant's first four takes about 1.2 times the capacity. With 24 such tenants the target is missed too. Only the last two are within their share, at three quarters of it, so by chance they often exceed it at one notary. Longer hints make that cost more.

## The wait for a thread

Admitted sessions waited for the compute thread where no metric showed it. Each session's waits are now summed, and the longest present wait counts as backlog. Threads go to the latest phase first, and then to the oldest. In simulation, counting the wait changed nothing that the seeds' spread would show: the count of runnable sessions already stood in for it. It is there for sessions that take longer than their bytes say, which the model lacks.
