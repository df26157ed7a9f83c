# The notary's time in TLS 1.3

## The problem

A notary's time sets the fleet's size. In 0.5.0 a dedicated core served 6.5 proofs a second, and the goal was 9. Summed over requests of 2, 4, 6 and 8 KB, the time had to fall to 0.7 of that release's, and we aimed at 0.5.

## How we measured

`tools/bench/notary_cpu.py OLD NEW` gives a live notary one core, and runs the builds in turn.

Single changes were measured on a virtual Zen 4 at a load of 100 to 300, where one build read anywhere from 184 to 270 ms, and memory gave a core as little as 6 GB/s. So two or three notaries ran at the same moment, and swapped cores twice a second. Their ratio is good to about 3%.

## Huge pages

Four earlier trials found no gain from huge pages, and so did our first two. Yet a model of the encoder gained a fifth from them. We then looked at the live notary's `AnonHugePages`, which was zero. We build mimalloc without huge pages, and it does that by a `prctl` that turns them off **for the whole process**. So at least the trials since then compared small pages with small pages.

With that undone, a notary took 0.97, 0.91, 0.92 and 0.89 of the time beside its twin, and 7 to 9 MiB more. It now turns them back on, and asks for them whenever glibc's heap has grown. A virtual machine gains most, since each miss walks two sets of page tables.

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
