# Receipts in a few milliseconds, and 10,000 attestations a second

Across regions a follower now gives the receipt, a round trip sooner: see [log-regions.md](log-regions.md).

A borrower waits for two appends, each with a receipt that a majority signed. Figures are from `log-load` with five replicas on one otherwise idle 32-core machine, three runs each, unless they say otherwise.

## When replicas sign

| Option | Why not, or why |
|---|---|
| Sign with Raft's acknowledgement | Saves a round trip, but signs entries that may never commit. A majority could sign a tree that is later overwritten |
| Sign on a timer | Half the period is added to each append, twice a proof |
| **The leader asks as soon as its head moves, one round at a time** | One more round trip and no sync. Under load a round covers all that was applied during the last |

Batching works in the same way, with no timer: four batches may be under way, and arrivals gather while they are. At 100 a second a receipt takes 2.5 ms.

A client with many receipts under one checkpoint checks its six signatures once.

## Bottlenecks, in the order met

| Version | p50 at 10,000 a second | p99 | Most attested a second |
|---|---|---|---|
| Serial judge (`03c9a6f`) | 40–45 ms | 103–115 ms | 10,100–10,600 |
| Signatures checked on 4 threads first (`4985755`) | 12–14 ms | 44–61 ms | 15,800–17,300 |
| 8 threads, more full batches under way, journal synced outside fjall's lock (`63afd02`) | 11–12 ms | 28–36 ms | 22,700–23,900 |

1. **Overload fed itself.** On a shared machine that was already overloaded, appends timed out or were put off, and came straight back. Goodput fell from 7,000 a second to under 3,000, with waits of 30 s. A client now keeps at most 256 requests under way, and backs off. Offered 40,000 a second, the log keeps its peak.
2. **Ed25519 in the judge.** Judging is serial, and a signature costs several times all the rest. Letting only the leader check would be faster still, but then a cosignature would vouch for nothing. Batch verification accepts signatures that the lender's strict check refuses. So each replica checks them ahead, in parallel, and leaves any failure to the judge.
3. **Lockstep, and the snapshot's sync.** My guess was the index lookups, but they were about 5% of the leader's profile. Timing the stages alone gave 34 µs an attestation, room for 29,000 a second, and stalls of up to 130 ms. The four batches were applied together and so left the network idle, and fjall stops writers while it syncs. The last row changes three things at once, so I can't say what each gave.

Over eight minutes p99 is 42 to 51 ms, against 28 to 36 in the first ten seconds: the goal of 50 ms is met with no margin. All five replicas share one disk there, and flush and compact at the same moments. That seemed the likely cause. [Separate machines showed otherwise](log-latency.md).

At low rates the cost is in wake-ups: a third of a core at 200 appends a second, over 40% of it in the kernel.

## Finding the leader

A time-out on each append would have to be long enough for a slow disk, and a frozen leader would cost all of it. Instead a client polls the leader, and once a poll is slow it asks all replicas. Pending appends move when another one reports that it is committing. A frozen leader then costs the same as a dead one, about 0.9 s, which is the election.

A leader that is cut off from its followers but not from clients still answers polls. At first it admitted to having stalled after 1.5 s, as a follower does, and the fault tester measured stalls of 1.5 to 1.8 s. It now does so after 0.7 s, the earliest that a successor can exist. Four runs of `faults run --only cut-leader-log` then gave 0.76 to 0.84 s.
