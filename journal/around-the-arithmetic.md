# A notary's time outside the arithmetic

## The problem

[At full size](fleet-at-full-size.md) the notaries' cores were the limit. We wanted to halve what a saturated notary spends outside the protocol's arithmetic, and to shorten the 0.27 s for which a session waited for the core at 80% load.

**The first aim was missed:** that part fell by a fifth at best, which is 2 to 4% of the process. A proof also leaves in a third fewer packets with data, and a session waits less for the core on average, though not in the tail.

## How we measured

The machine was a virtual Zen 4 with AVX-512, whose other cores were compiling. One build read from 98 to 173 ms a proof. So ratios come from `notary_cpu.py --saturate --together`, in which builds take turns of 50 ms on one core. Equal builds then differ by up to 2%, which is as much as most changes here gained. Builds had no link-time optimisation unless they are called releases.

## Where the time went

These are `perf`'s shares of one saturated notary, on requests of 2, 4, 6 and 8 KB in TLS 1.3, from one run each. The second build also has the first changes to silent OT and the engine, and took 0.79 to 0.82 of the time. So its shares are scaled by 0.8.

| Per cent of 0.6.0's time | 0.6.0 | After | What binds |
|---|--:|--:|---|
| The kernel | 10.3 | 6.5 | Clearing the socket's pages (1.5), waking the reader (1.5) and copying (0.6). The rest is spread over TCP |
| The allocators | 3.9 | 3.3 | Cold headers of blocks |
| The socket thread's own code: handshakes, signatures, admission and the log | 3.5 | 1.3 | Nothing here changed. It read 1.3 to 3.5 with the number of refusals |
| Copies of bulk, from the engine to TLS | 2.4 | 1.7 | One cold read of 12.9 MB |
| AES-GCM and the rest of `ring` | 1.9 | 2.0 | 5 GB/s |
| Framing | 1.0 | 0.9 | |
| **All but the socket thread's own code** | **19.5** | **14.4** | |

That is a quarter, in single profiles, and the timings below support a fifth at best. The floor is about 6: one cold read, the cipher, and the kernel's clearing and copying. Page faults were 0.4%, so a heap under steady load already neither shrinks nor grows.

## The changes

| Change | By itself |
|---|---|
| Bulk goes to the link by reference, and a frame is put together when it is next. That is two copies before the kernel's, where there were three or four | 0.992 and 0.989 of the time |
| The socket is corked until a run of frames ends | 0.998 and 1.007 on loopback. Packets with data fell from 364 to 267 |
| The link gets a whole flight at once | From 267 to 243 such packets. Not timed alone |
| Blocks of 128 KiB and more start on a cache line | 0.976 and 0.996 |
| So do those from 4 KiB, and they stay in glibc's huge pages unless threads are crowded | 0.979 and 0.972 with the row above, and 9% less memory |
| All but the whole flights, with the pauses below | 0.928, 0.993 and 0.986 |

A lone borrower waits as long as before: 1.505 and 1.503 s against 1.488 and 1.503 on the reference link, and 1.78 and 1.84 against 1.80 and 1.81 over the kernel's TCP. Each is the median of 14 proofs, with the builds side by side.

### Packets

At full size a packet cost a notary's core about 80 µs, outside its process. We counted a proof of 4 KB on loopback with packets of 60,000 bytes, where 215 full ones would do. Each frame of 64 KiB left as one full packet and a short one.

| Packets, the median of three proofs | With data, down | Bare acknowledgements, down | Up | All |
|---|--:|--:|--:|--:|
| Before | 364 | 94 | 437 | 895 |
| Corked | 267 | 84 | 384 | 735 |
| With whole flights | 243 | 100 | 375 | 718 |

The upload's 190 pieces and their acknowledgements follow the borrower's link. On a path of 1,500-byte packets the same saving is in the buffers that go to the network card. We didn't measure that.

### Cache lines

glibc aligns to 16 bytes, and puts 16 between neighbours. So three arrays in four had every 512-bit vector across two lines. And this processor's `rep movsb`, which glibc 2.36 uses from 2 KiB, is slow if the destination is just after the source within a page:

| GB/s for 64 KiB, by that distance | 0 | 16 | 64 | 1,040 |
|---|--:|--:|--:|--:|
| Warm | 49 | 35 | 50 | 45 |
| From cold memory | 11.5 | 5.2 | 12.0 | 11.1 |

Turning that instruction off by `GLIBC_TUNABLES` gave 0.984 and 0.973 before the alignment. It needs the program to start itself again, and cold copies of 8 KiB are then slower, so we left it.

## What failed

| Attempt | Result |
|---|---|
| A stack of freed blocks for each size, so that a new block is a warm one (9a35851d) | 1.023 and 1.070. With sizes that don't share cache sets, 0.996 and 1.018, in 60% more memory |
| The same under 128 KiB only | 0.974 and 0.999, which didn't pay for a third allocator |
| Huge pages for mimalloc (the same commit) | 1.007 and 0.993 beside the alignment alone |
| Vector stores in place of `rep stosb` | 1.016 and 1.018 |
| More link-time optimisation | Not built. With none at all, a notary took only 1.038, 1.022 and 1.003 of a release's time, and [fat LTO gained nothing before](notary-cpu.md#what-failed) |
| Writes of 256 KiB | Not built. A message would wait behind 192 KiB more, which is 0.3 s on a weak link. The cork fills packets without that |

**We expected most from warm blocks,** since half of a session is cold memory. But the second-level cache holds 1 MiB and a batch has 4, so the block that was freed last is seldom still there.

## The wait for the core

A lone session of 4 KB had 22 steps. The longest were 31 and 12 ms in the set-up, and then 11, 10 and 8, while most took 2 to 6. A step ran to its end, so each round trip first waited for the rest of another session's step. We replayed those steps in a model with Poisson arrivals. The right-hand columns have the same arrivals, and steps that take 0.775 of the time.

| Milliseconds of waiting | At 80%: mean | p99 | At 62%: mean | p99 |
|---|--:|--:|--:|--:|
| Latest phase and then oldest, whole steps, as before | 365 | 1,311 | 140 | 493 |
| **The same order, with a pause every 4 or 5 ms** | 312 | 1,203 | 114 | 456 |
| In the order of waking, whole steps | 596 | 2,561 | 179 | 812 |
| The shortest step first | 239 | 2,131 | 96 | 482 |
| The session that has waited most first | 346 | 1,156 | 131 | 458 |
| With pauses, and garbling done before the borrower comes | 223 | 896 | 91 | 351 |

**The tail is bursts of arrivals, which no order removes.** Less work helps far more than any order. Putting bulk off doesn't help either: on the reference link the download is busy for 1,030 of the first 1,105 ms, so almost every step holds it up.

A step now pauses after each send and each round of masks. On a live notary at 6.8 arrivals a second, the mean rest of the running stretch fell from 6.6, 5.4 and 7.0 ms to 1.8, 2.2 and 2.1. The machine's speed moved the waits more than the change did, so compare rows of like work:

| Work a session, ms | Pauses | Wait for the core: p50 | Mean | p99, of about 110 |
|--:|---|--:|--:|--:|
| 79 | Yes | 77 | 132 | 440 |
| 87 | No | 178 | 205 | 667 |
| 92 | Yes | 151 | 223 | 997 |
| 94 | No | 220 | 317 | 877 |
| 97 | No | 252 | 316 | 835 |
| 106 | Yes | 260 | 328 | 1,020 |

So the mean fell, and these runs show no gain in the p99. Threads of different priorities would need no pauses, but a starved thread can hold the heap's lock or a connection's, and heartbeats need both.

## The ceiling on downloads

[The ceiling](link-ceiling.md) holds nobody back on a fast link with no stated rate. A notary that logged its decisions found room under it for all 684 hellos at 6.8 a second, and all 153 with 40 borrowers at once. Beside 0.6.0, the median time to an admission was 137 and 131 ms against 138 and 133 at 6.5 a second, and 178 and 148 against 154 and 149 at 9.

## What stands in the way

- **Garbling ahead** would take 0.1 s off the p99, by the model. The tables' hashes are keyed by the session's id and the borrower's offer, so it needs a change to the protocol and a new argument.
- **Our own TLS records,** sealed where the frame is put together, would save 1.1%.
- **The kernel's 6%** follows the bytes. This kernel has no TLS, and a send without a copy still copies on loopback or a tunnel.
