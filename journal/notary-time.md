# The notary's time in TLS 1.3

## The problem

A notary's time sets the fleet's size. In 0.5.0 a dedicated core served 6.5 proofs a second, and the goal was 9. Summed over requests of 2, 4, 6 and 8 KB, the time had to fall to 0.7 of that release's, and we aimed at 0.5.

## How we measured

`tools/bench/notary_cpu.py OLD NEW` gives a live notary one core, and runs the builds in turn.

Single changes were measured on a virtual Zen 4 at a load of 100 to 300, where one build read anywhere from 184 to 270 ms, and memory gave a core as little as 6 GB/s. So two or three notaries ran at the same moment, and swapped cores twice a second. Their ratio is good to about 3%.

## The result

**Both goals were missed.** These are three alternating runs of release builds on a quiet virtual Zen 3, which has no AVX-512. The new build is `71e38fcd`, with the engine's changes too. Each size had 16 proofs, four at a time.

| | 2 KB | 4 KB | 6 KB | 8 KB | Sum | Proofs a second, saturated | ms each |
|---|--:|--:|--:|--:|--:|--:|--:|
| 0.5.0 | 138 | 169 | 169 | 183 | 659 | 6.50 | 152 |
| New | 91 | 133 | 134 | 148 | 506 | 8.19 | 120 |
| 0.5.0 | 123 | 167 | 163 | 196 | 649 | 6.68 | 152 |
| New | 113 | 142 | 148 | 159 | 561 | 7.99 | 123 |
| 0.5.0 | 131 | 163 | 184 | 231 | 709 | 6.66 | 155 |
| New | 101 | 132 | 150 | 174 | 556 | 7.08 | 132 |

The sums' ratios are 0.77, 0.86 and 0.78. In the last run the host kept the machine waiting for 6.5 s in all. We tuned on AVX-512, and never profiled the 256-bit kernels that this machine ran.

On the busy Zen 4, beside 0.5.0, the changes came in this order. The first three rows are builds without link-time optimisation, against one with it.

| With | Of 0.5.0's time |
|---|--:|
| [Base OTs of eight choices](base-ots.md#eight-choices), and [the new code](one-shuffle.md) as first written | 0.95 |
| The encoder's first tuning, and gathered acknowledgements | 0.91 |
| Labels as MACs, and the leaner release | 0.85 |
| Huge pages, in a release build | 0.78 |

## Huge pages

Four earlier trials found no gain from huge pages, and so did our first two. Yet a model of the encoder gained a fifth from them. We then looked at the live notary's `AnonHugePages`, which was zero. We build mimalloc without huge pages, and it does that by a `prctl` that turns them off **for the whole process**. So at least the trials since then compared small pages with small pages.

With that undone, a notary took 0.97, 0.91, 0.92 and 0.89 of the time beside its twin, and 7 to 9 MiB more. A notary now turns them back on, and asks for them whenever glibc's heap has grown. A virtual machine gains most, since each miss walks two sets of page tables. We didn't measure how much of the memory that a notary returns in a lull the kernel later takes back to fill huge pages.

The first version watched for growth inside the global `alloc`, and LLVM 22 crashed on it in every profile that we tried. One message showed a call to an undefined function, with the arguments of `alloc_zeroed`. Our guess is that it had inlined and dropped that function, and then made a new call to it. With both out of line, it builds.

## Transport

A proof of 4 KB had 260 context switches and 680 system calls. A switch costs about 100 µs here, with the interrupt that announces it and the caches that it leaves cold.

| Change | Result | Kept |
|---|---|---|
| The borrower gathers its acknowledgements into four writes a second, where it sent one for each 128 KiB | 104 writes became about 6, and the socket thread's wake-ups fell from 140 to between 103 and 114. We had expected 70: many acknowledgements already arrived under the low-water mark, or beside another event | Yes |
| An acknowledgement for each MiB | Not built. A link of 32 KiB/s would go 32 s without one, and be taken for stalled | |
| The socket thread never preempts a compute thread (`SCHED_BATCH`) | A fifth fewer switches, and 2% less time, which is within the noise. Heartbeats and the log would wait a time slice | No |
| Writes of 256 KiB in place of 64 | In a loop over loopback, 13 MB took 4.7 ms in place of 6.7. The frames, the records and the kernel's copy would then fill the second-level cache, and a paced connection is cut into small bursts anyway | No |
| Writes that fit one segment | 6.2 ms in the same loop, and only on loopback | No |

A trace of one proof shows what is left. The socket thread wakes about 30 times because the borrower has spoken, 15 to 20 times to refill the socket, and the rest for timers and the log, which a busy notary shares among many proofs.

Over `bench`'s link with the kernel's TCP, all the changes together took a 4 KB proof from 254 and 239 ms to 179 and 181, in two pairs of runs side by side on the busy machine. We didn't measure the acknowledgements alone there.

## The profile and the roofline

This is a proof of 4 KB on the busy Zen 4, before huge pages and the last change to the prefetching. The floors are for a core of its own: 0.76 ns an AES block, 0.28 ns a carry-less product of 64 bits, and 16 GB/s beyond the cache. They assume 15 batches of silent OT, which is an estimate.

| Part | 0.5.0, ms | Now, ms | Floor, ms | What binds |
|---|--:|--:|--:|---|
| Silent OT's encoder | 39 | 34 | 11 | 12 MB a batch beyond the cache, and three scattered reads an element |
| Its trees, grown twice, and their check | 23 | 21 | 10 | AES, and carry-less products |
| Copying its outputs | 7 | 7 | 2 | Cold memory |
| Curves | 8 | 5 | 3 | |
| The kernel, and the socket thread | 29 | 30 | 10 | Wake-ups, and clearing and filling pages for the socket |
| Garbling, S-boxes, proofs, TLS and the allocator | 78 | 91 | | No part is over 8 |
| **All** | **184** | **188** | | |

The second profile was taken when the machine was slower: kernels that we hadn't changed, such as the garbler's, read 10 to 20% higher. So it shows the shares, and not the gain.

**We expected the new code to save 30 ms, and it saved about 10.** We had counted a scattered read at one cycle. With cold tables, and a first-level cache that two trees fill, an element costs 9 cycles on its way out and 6 on its way back.

What we would try next, with estimates:

| Change | Gain |
|---|--:|
| Keep a partly read batch as the encoder's pieces, and finish each when it is drawn, with no copy on a shelf | 2% |
| Check a holder's trees as they are encoded | 2% |
| Small blocks from mimalloc on any busy notary | 1 to 2% |
| Tune the encoder on 256-bit registers | Unknown |
| Fewer OTs. An S-box takes 30 of the borrower's, and each costs about 20 ns | The only way that we see to 0.5 |

## After the mask's barrier

66a45b78 put a barrier into `Gf128::mask`, so that it [can't become a jump](bugs/mask-became-a-jump.md). We timed that, profiled again, and **found no large gain that is safe.** All of this ran on a virtual Zen 5 without performance counters, at a load of 90 to 350. The live notaries had six cores to themselves, but shared the last-level cache and memory with everything else.

Most of a notary's masks are in a holder's trees. These are the best times of `primitives 'silent OT, MACs'` in 15 alternating runs, from builds that differ in nothing else:

| ns an OT | Least | Median |
|---|--:|--:|
| The mask without its barrier | 5.61 | 5.83 |
| With it | 5.68 | 5.91 |
| With it, and one tree's repair by a countdown in registers (ab2bd54a) | 5.58 | 5.85 |

So the barrier cost about 0.01 ms a batch, in a proof of 100 ms, and the countdown won that back. The difference is smaller than the runs' spread. We didn't time the barrier on the portable kernels, where every `Lanes::bit_masks` passes through it.

| Change | Its own gain | Kept |
|---|---|---|
| AES's last stage shares the wiring (b0d291d9) | Copying and freeing it went from 0.25% of a profile to 0.06% | Yes |
| Whole outputs aren't sliced and joined (the same commit) | Copying and wiping wires went from 1.05% to 0.84% | Yes |
| Two rows of trees in flight on 512-bit registers | In a model of the loop, 0.654 ns a node became 0.629 at the usual length. The loop is 7% of a proof | No |
| The S-boxes' tags skip their padding as they are made | Not built. The move that it spares is under 1% | |

Those profiles had about 20,000 samples each. The largest entries are now the encoder's running sums (9%), the trees' AES (7%), `memmove` (5%, from dozens of callers), `memset` (4%) and the kernel (13%). We first took 4% in the kernel's clearing of pages for a gain. It was the heap's first growth, which a short run counts and a long one doesn't.

`notary_cpu.py`, in three alternating rounds, with the sum over 2, 4, 6 and 8 KB:

| | Sum, ms | Of 0.5.0's | Proofs a second, with `--saturate 15` | ms each |
|---|--:|--:|--:|--:|
| 0.5.0 | 627, 617, 636 | | 7.20, 6.92, 6.66 | 137, 139, 153 |
| 69caaeb5, before these changes | 460, 504, 450 | 0.73, 0.82, 0.71 | | |
| With them | 467, 479, 454 | 0.74, 0.78, 0.71 | 7.79, 9.27, 9.75 | 118, 106, 106 |

**The goal of 0.7 is still missed, and 9 proofs a second was reached in two runs of three.** That is on another processor than the earlier 8.5, and not the changes' doing, which are far below this noise. Two earlier runs of 69caaeb5, with `--link none`, gave 9.25 and 7.57.

## What a refusal costs

One notary of 69caaeb5 had one core, and its threads' times are the scheduler's counts.

| | Span | Proofs | Refusals | The socket thread |
|---|--:|--:|--:|--:|
| `max_sessions = 1`, and 60 arrivals a second | 10 s | 11 | 5,101 | 2.78 s, or **0.55 ms a refusal** |
| 27 arrivals a second, which is 300% | 31 s | 287 | 1,727, or **6.0 a proof** | 3.44 s, or 11% of the notary's time |

At capacity that thread has 7%, so refusals take 3 to 4% of a flooded core. Each is one run. A borrower in a larger fleet also collects greetings from notaries that it doesn't ask, which this leaves out.

By `perf`, Ed25519 is about a third of a refusal, the kernel a sixth, and the handshake's curves a sixth. **We found no small change that halves it, and halving would give two points of goodput.**

| Idea | Why not |
|---|---|
| Resume TLS | It spares one signature and keeps the key exchange. In a fleet, a retry mostly goes to a notary that the borrower hasn't met |
| Keep the connection for the retry | The same, and it changes what follows a refusal on the wire |
| Remember tickets and places that have passed | The same, and they would push certificates out of that cache |
