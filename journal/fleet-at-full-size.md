# The fleet at full size

## The question

Do 200 one-core notaries in three regions serve 1,000 proofs a second over real TCP, and 600 when a region is lost, and with what p99? Where does the time go? One machine has a sixth of the notaries' cores and none left for borrowers, no slow start between regions, and no way to cut a region off.

A fleet of 12 notaries comes first. It shows how many cores the borrowers' generators need, and whether the scripts work across machines.

## The answer

**No. They served 740 proofs a second on Zen 4 machines and, after a round of fixes, 678 on slower Zen 3 ones.** Without a region the rest made about two thirds of that. At 80% the p99 was 5.1 s and then 3.5. The notaries' cores bind, and these machines left a notary's process 55 to 58% of one. All five promises held in both runs.

## The method

[`tools/scale`](../tools/scale/README.md) ran release builds on 205 virtual machines with BBR. Round trips were 80 ms from a to b, 150 from b to c and 200 from a to c.

| Role | Machines | |
|---|--:|---|
| 200 notaries | 100 of two cores | Each notary was pinned to one core, and no core was left over for the network |
| 5 replicas | 5 of four cores | Spread 2, 2 and 1. The leader moved to b by itself |
| Generators | 99 of eight cores | Cold borrowers on `bench`'s 20/100/40, in TLS 1.3, with requests of 2, 2, 4 and 8 KB and 24 tenants of Zipf weights. Every proof was verified |
| The fault tester | 1, in b | Two borrowers a second of every kind, from the 80% run on |

Notaries shared machines in pairs because, beyond 256 machines, this network delays the first packet to each peer. Traffic passed through tunnels that used the machines' own cores, in packets of up to 60,000 bytes. **Each figure is one run,** and a failure counts as an endless wait.

## The first run, at `58b178f7`, on Zen 4

| | Must | Measured |
|---|--:|--:|
| Capacity | 1,000 a second | **740** |
| At 10%: p50; p99 | | 2.00; 2.95 s |
| At 80%, or 592 a second: p50; p99 | 2.6 s | 2.45; **5.07** |
| c is cut off at 50%: p99 for 30 s | 6.5 s | **14.8** |
| b and the leader lose power at 80%: p99 for 30 s | | 25.3. The rest made about 490 a second |
| Goodput at 300% | 90% | **86%** |
| p99 of tenants within their share then | 5 s | **48.6** |
| Failures below capacity | 0 | 0 of 41,474 |

The fault tester's 496 proofs and 14,564 receipts kept all five promises. The log stalled for 1.56 s when its leader lost power, and its five replicas ended with the same 383,647 entries. The tester's limit of 5 s for a borrower was broken 49 times, mostly by those whom another region served.

### Where the time went

The limit counts only what this protocol can't avoid on these paths. The download takes its bytes at 100 Mbit/s. Six round trips of 40 ms can't overlap it: three before the admission, and the page, the release and the attestation. Each of two appends needs the way to the leader and one round trip to a quorum: 160 ms from a, 80 from b and 230 from c.

| Seconds, at 80% | Limit, typical | Typical | Limit, 8 KB in c | Slowest 1% |
|---|--:|--:|--:|--:|
| Finding a notary | 0.12 | 0.27 | 0.12 | 0.64 |
| Download, keys and request | 0.98 | 1.45 | 1.14 | 3.91 |
| The page | 0.04 | 0.05 | 0.04 | 0.08 |
| The commitment's append, and the release | 0.20 | 0.28 | 0.27 | 0.41 |
| The attestation's append, and the lender's proof | 0.20 | 0.40 | 0.27 | 1.03 |
| **All** | **1.54** | **2.45** | **1.84** | **6.07** |
| The borrower's own arithmetic, within that | | 0.11 | | 0.54 |
| Waiting for the notary's core, within that | | 0.31, the mean of all | | |

| Seconds from the arrival until it is done for | Half | 90% | 99% | The last |
|---|--:|--:|--:|--:|
| Admitted | 0.24 | 0.39 | 0.61 | 1.43 |
| The request has left | 1.72 | 2.43 | 3.69 | 9.82 |
| The share is released | 2.04 | 2.77 | 4.16 | 10.44 |
| The proof is made | 2.45 | 3.30 | 5.07 | 11.43 |

| Share of the cores' time | Computing | Own system calls | Tunnel and other work | Withheld by the host | Disk | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Notaries at capacity | 47% | 11 | 24 | 17 | 0 | 0 |
| Notaries at 80% | 39 | 8 | 21 | 10 | 0 | 22 |
| Replicas at capacity | 9 | 5 | 16 | 14 | 5 | 52 |
| Generators at capacity, with their tunnels | 42 | | | 20 | 0 | 38 |

**The notaries' cores bind.** A notary's process had 58% of its core, and took 159 ms of that for a proof. The machines differed: the slowest notary made 2.0 proofs a second, and the fastest 6.0. Borrowers evened that out, so that at 80% every core was 67 to 91% busy. The leader took 0.7 of a core for 1,500 appends a second, and an append took 170 ms at every load.

**Why the last were last.** Of the slowest 1% at 80%, 92% came from two generators whose hosts withheld 56% of their time. So the p99 is partly the measurement's. We report it as it was, and split it here:

| Withheld from the generator | Borrowers | p50 | p99 |
|---|--:|--:|--:|
| Under 10% | 9,469 | 2.26 s | 3.29 |
| 10 to 30% | 7,390 | 2.35 to 2.48 | 3.51 to 3.73 |
| 30 to 40% | 3,072 | 2.69 | 4.15 |
| More | 3,611 | 3.11 | 6.85 |

On the sounder generators the slowest were mostly requests of 8 KB in c, which have the most round trips and are farthest from the leader.

### What broke

**Far sessions took 5 to 24 s, by a fault of the test's network.** Three idle machines showed it too, with 7 to 20 s at 240 ms. With segments of 45,000 bytes, the receiver's window of two segments failed to grow for seconds. BBR took that for the path's rate, left its start-up at 5 Mbit/s, and then grew by a quarter each round trip. No borrower has such segments. This probably also explains the far sessions of [the earlier run on nine machines](regions-on-machines.md#a-region-is-lost), which we had put down to slow start.

| The generator's setting, five proofs each | 2 KB at 240 ms | 8 KB |
|---|--:|--:|
| None (four proofs) | 7.0 to 20.4 s | |
| Segments of 1,448 bytes, as on a real path | 5.78 | 6.02 |
| Segments of 8,948 | 5.54 | |
| A first receive buffer of 1 MiB | 5.05 | |
| One of 6 MiB | 4.90 | 5.25 |

Small segments cost the tunnel a core, so the second run has the buffer of 1 MiB. **That flatters its far sessions by about 0.75 s.**

**Small tenants waited 48 s in the flood,** where two notaries had kept them under 5. [The leader now divides the fleet](fleet-wide-shares.md).

**Refused borrowers dialled all of a dead region.** After the power loss a tenth made over 60 dials, and the slowest 1% made 80 on average. An address that nobody has spoken of counts as lightly loaded, which beats any notary that is full. Once eight addresses of a region have failed, and eight more for each that has answered, the rest now go last. Our test of that found a second fault: with half of a region's notaries dead, 7.5% of its borrowers went to another, because a failed dial's stand-in could be anywhere. It now stays in the region.

**Three borrowers of 184,000 were asked for consent,** because their random pages held the digits of the request's `size=32768`. The product is right to ask. `bench` now pads that number.

## The second run, at `36aeae25`, on Zen 3

It had those fixes, [the short towers](short-towers.md) and [9% less arithmetic](cheaper-proofs.md). We couldn't choose the processors, so **the two runs' capacities don't compare the builds.** It also had two things that have since changed: [a guard for slow links](slow-link-guard.md), and heavy tenants strictly last.

| | Must | First run | Second |
|---|--:|--:|--:|
| Capacity | 1,000 a second | 740 | **678** |
| At 10%: p50; p99 | | 2.00; 2.95 s | 1.88; 2.58 |
| At 80%: p50; p99 | 2.6 s | 2.45; 5.07 | 2.19; **3.46** |
| The same, from generators that lost under 10% | | 2.26; 3.29 | 2.14; 2.84 |
| c is cut off at 50%: p99 for 30 s | 6.5 s | 14.8 | 6.42, so **about 7.2** with real segments |
| b and the leader lose power at 80%: p99 for 30 s | | 25.3 | 21.2 |
| Dials of the slowest 1% then | | 80 | 27 |
| Goodput at 300% | 90% | 86% | **87%** |
| Tenants within their share then: p50; p99 | 5 s | 5.2; 48.6 | 3.3; **7.7** |
| Failures below capacity | 0 | 0 of 41,474 | 0 of 38,450 |

None of the 24,242 borrowers around the power loss failed either. In the flood 42% were turned away for good, and five more had no proof within our limit of 80 s. From the flood's 20th second on, small tenants had a p99 of 5.0 to 5.6 s.

The fault tester's 507 proofs and 15,083 receipts kept all five promises. The log stalled for 1.35 s, and its replicas ended with the same 353,725 entries. The limit of 5 s for a borrower was broken 54 times, and the 59 borrowers whom another region served waited up to 10.7 s.

| Seconds, at 80% | Limit, typical | Typical | Limit, 8 KB in c | Slowest 1% |
|---|--:|--:|--:|--:|
| Finding a notary | 0.12 | 0.22 | 0.12 | 0.41 |
| Download, keys and request | 0.98 | 1.29 | 1.14 | 2.48 |
| The page | 0.04 | 0.05 | 0.04 | 0.07 |
| The commitment's append, and the release | 0.20 | 0.26 | 0.27 | 0.30 |
| The attestation's append, and the lender's proof | 0.20 | 0.37 | 0.27 | 0.89 |
| **All** | **1.54** | **2.19** | **1.84** | **4.15** |
| The borrower's own arithmetic, within that | | 0.09 | | 0.52 |
| Waiting for the notary's core, within that | | 0.27, the mean of all | | |

| Seconds from the arrival until it is done for | Half | 90% | 99% | The last |
|---|--:|--:|--:|--:|
| Admitted | 0.20 | 0.32 | 0.42 | 0.81 |
| The request has left | 1.51 | 1.85 | 2.46 | 4.56 |
| The share is released | 1.82 | 2.17 | 2.82 | 4.94 |
| The proof is made | 2.19 | 2.60 | 3.46 | 5.84 |

| Share of the cores' time | Computing | Own system calls | Tunnel and other work | Withheld by the host | Disk | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Notaries at capacity | 43% | 11 | 28 | 17 | 0 | 0 |
| Notaries at 80% | 36 | 8 | 23 | 6 | 0 | 28 |
| Replicas at capacity | 9 | 5 | 16 | 5 | 5 | 61 |
| Generators at capacity, with their tunnels | 44 | | | 10 | 0 | 47 |

The typical wait is 1.4 times its limit, and the p99 1.9 times that of the slowest case. Again the last were mostly one generator's: it lost 64% of its time, and had 167 of the slowest 216.

## What stands in the way

- **Of 1,000 a second: the notary's core.** A proof took 293 ms of one: 161 in the process, 82 in the tunnel and 50 withheld. The target allows 200. These machines' cores could reach it only at 110 ms in the process with the rest shrinking alike, and the tunnel's part follows the 12.6 MB, for which [no sound cut is known](fewer-bytes.md). At this rate the target needs 295 such notaries, or 370 at 80%. We haven't measured 200 dedicated cores.
- **Of a p99 of 2 s: the bytes and the log.** The limit for 8 KB in c is 1.84 s, and an idle fleet took 2.1 s for such a request at the median. An append takes two round trips to a quorum, one to commit and one to cosign, which is 170 ms here and 415 without b. A replica could save one by signing before it knows of the commit, but then it may sign two histories, which the recovery rule forbids. Replicas that are close together avoid most of this.
- **Of 90% goodput: greetings.** The flood brought about 15 refusals a second to each notary, each with a TLS handshake and its packets.
- **Of 5 s for small tenants:** the flood's first seconds, before the leader has counts, and then the 3.2 s that a session takes on a full core.

Both runs, with their rehearsal and the trace of far sessions, took 432 core-hours.
