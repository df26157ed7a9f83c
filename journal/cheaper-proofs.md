# More proofs from each core

## The problem

[The last attempt](notary-time.md) left a notary at 0.78 of 0.5.0's time, where the must was 0.7 and the aim 0.5. Two hundred one-core notaries then made 740 proofs a second, and were bound by their processors.

## How we measured

The machine was a virtual Zen 5 without cycle counters, at a load of 100 to 400. One build read from 62 to 105 ms a session within a minute, as the core's other thread came and went. Builds on separate cores differed by 5% when they were the same. So the builds took turns of 50 ms on each of six cores, by `SIGSTOP` and `SIGCONT`, and then equal builds agreed within 1%.

Single changes were timed on the session alone: four at once, of 2, 4, 6 and 8 KB, with no sockets. Their shares come from `perf`, scaled by the curves' samples, which no change touched. They are good to about half a percent.

## The result

**The must of 0.7 was narrowly missed, and the aim widely.** Three alternating runs of `notary_cpu.py` had release builds of 0.5.0 and `42831e80`, which has the engine's new plans too, with five other benchmarks on the machine's other cores. The sums fell from 758, 719 and 673 ms to 530, 514 and 509: ratios of 0.70, 0.72 and 0.76.

The table is from the busy machine. There the new build lacked link-time optimisation, and the others had it. Each figure is one run, at a load of 75 to 300.

| A live notary | 2 KB | 4 KB | 6 KB | 8 KB | Sum | Saturated by all four sizes |
|---|--:|--:|--:|--:|--:|---|
| 0.5.0 | 86 ms | 107 | 113 | 121 | 426 | 8.5 a second, at 111 ms |
| Before these changes | | | | | | 10.4, at 86 ms |
| After | 68 | 80 | 86 | 93 | 326 | 11.9, at 81 ms |

For each size, the two notaries shared one core at the same moment, with two proofs at a time each: the ratio is 0.77. Taking turns, with four at a time, two rounds gave 0.79 and 0.90, the second while the machine was short of memory. This Zen 5 is quicker than the Zen 3 on which we missed 9 a second.

## Where the time went

This is a live notary on the mix of 2, 2, 4 and 8 KB, before these changes. The floors are counts: 22 million AES blocks at 0.35 ns, and the bytes that leave the core's cache at the 6 to 8 GB/s that the busy machine gave one core.

| Part | Share | What binds |
|---|--:|---|
| Silent OT's encoder, with its trees and copies | 19% | 4 MiB a batch, out and back, and three scattered accesses an element |
| Its check, which grows the trees again | 8% | AES, and a product for each leaf |
| The two checks' arithmetic, on circuits and S-boxes | 15% | Carry-less products, and cold tags |
| Garbling, and the transfers' hashes | 9% | AES |
| The kernel, with a growing heap's page faults | 21% | Switches, and filling the socket |
| Other copies, wipes and the allocator | 9% | Memory |
| Curves, hashes, TLS and the rest | 19% | No part is over 3% |

A session alone took about 70 ms. AES needs 8 of those, and about 250 MB of cold memory 30 to 40. The two overlap only in part, so we are within about twice the limit of this protocol on such a machine.

## The changes

| Change | Gain, of a session's arithmetic |
|---|--:|
| **The trees are checked by 45 sums, with no product for each leaf** | 4.9% |
| Each tree is encoded where it lies sorted by its pieces | About 1% |
| Karatsuba's levels from the innermost out, so that the large ones are long runs | 1.1% |
| The towers' strings in a loop that the compiler vectorises | 1.0%. Gone again, since the tower has changed |
| The S-boxes' weights by Winograd's method, and the notary's own term from those weights | 0.8% |
| Circuits replayed on known results, with only loads out of step | 0.6% in local proofs, and none in the linear test |
| **All** | **9%**, and 8% of a native borrower's |

| Outside the arithmetic | Result |
|---|---|
| A waking thread doesn't preempt another (`SCHED_BATCH`) | On a full core, 3,100 switches in place of 13,200, and the kernel's share fell from 12.9 to 9.6%. One run of each |
| Small blocks from mimalloc once every thread has a session a second | glibc's allocator was 3% of the profile. Not timed alone |
| A certificate that has passed costs only a hash | A refusal has one to three signatures to check, in place of two to five. Not timed alone |

The earlier trial of `SCHED_BATCH` found a fifth fewer switches, and left it. That notary was mostly idle, and an idle core has nobody to preempt.

### The check

The old check weighed all 1,024 leaves of a tree at a hashed point, as if a cheating keeper could change any of them. It can't. At the first level where two punctures need different nodes, the difference is one block, at the two nodes on their paths. Sums by each bit of a node's number find that for certain, and each such sum is a sum of leaves. So 45 products serve in place of 1,024, nothing is hashed, and the bound loses its term of T·2⁻¹¹⁰. A keeper holds 196 KB for each batch until the challenge comes. A model [reviewed it](reviews/two-records-and-short-towers.md), and found nothing.

One coefficient for each row and one for each column would have spared a browser 12,000 AES blocks a batch. It doubles the term of 2⁻¹²⁸, so we didn't build it. We didn't time a browser.

## What failed

| Attempt | Result |
|---|---|
| Scattering each element straight to its piece, in a model in C | 2.5 ns a leaf against 3.05 when warm, and 3.6 against 3.7 when cold |
| Stores that bypass the cache, in that model | 3.4 warm and 3.8 cold |
| 64, 128 or 256 pieces | The last pass gains what the first loses |
| Growing the trees in place in one buffer of 4 MiB | 0.2 ns better than what we built, which is about 1% of a session. It needs a pool of such buffers, so we left it |
| Reusing the pieces that were freed last, by a shim around `malloc` | 0.7%, within the noise |
| Four of the encoder's chores between calls of the cipher, in place of two | 2.5% slower. Forty prefetches at once stall the core |
| Calling the cipher on two rows at a time, to spread them more evenly | 2.7% slower |
| Packing weights by overlapping words | No gain. They now go by planes |

**We expected 20% from the shares in the profile, and got 9.** When we removed instructions from a pass over cold memory, its stalls moved to the next instruction that touched that memory. The model promised the encoder 4%, and the linear test's circuits gained nothing.

## What stands in the way

0.5 needs fewer committed bits, or a code whose batch fits the core's cache, and [every such code](one-shuffle.md#the-options) sends more bytes. These are left, by our estimates:

| Change | Gain |
|---|--:|
| Writes of 256 KiB, which need the engine to say when a flight ends | 2% |
| Keep the deferred circuit's keys of the batch that it shares, at 0.8 MB for each waiting session | 1.6% |
| Repair a holder's nodes inside the cipher's kernel | 1% |
| A comb for the base OTs' 43 products with one point | 0.7% |

A refusal is still a whole TLS handshake. In a flood of them, the socket thread spent 32% on signatures, 15% on the key exchange and 25% in the kernel. Since [the new queue](many-tenants.md), a borrower is refused one to three times, so we didn't build a refusal without a handshake.
