# Measuring on the kernel's TCP

## The problem

`bench`'s link was a queue of bytes with no slow start. It gave 5.8 s for 2 KB at 240 ms, where real TCP takes 8.7, and so hid the slowest borrowers' worst fault. A script beside it ran real TCP, but for one link at a time, and the kernel remembered each path's window from the proof before. `bench` also printed 26 round trips for a proof that waits for 22, and 46 for 32.

## Options

| Option | Verdict |
|---|---|
| Model slow start in the link of bytes | Not built. BBR's pacing, the receiver's window and recovery from loss all matter, and a model would have only the faults that we knew of |
| The kernel's `netem` | Our test machines' kernels lack it, and it has no regular pauses |
| **A network namespace for each borrower, with a thread that carries its packets** | Chosen. Links mix in one run, and every borrower has a new address, so nothing is remembered. It shares the queue, the pauses and the jitter with the link of bytes |

A borrower's namespace has no loopback, and routes 127.0.0.1 across its link. So no address is rewritten, notaries that are learnt from a greeting work, and an older release's programs run unchanged. For 0.5.0 at 240 ms it gave 9.0 s on a busy machine, where the script had given 8.7.

`narrow.py` stays. It caps a notary's link, which all borrowers share, and this caps each borrower's own.

## Counting round trips

The count was of receives that follow a send, and many of those overlap. Only the protocol knows which message needs which. So `table.py` times a proof at 300 and at 500 ms, on a link so wide that bytes take no time, and divides the difference by 200 ms. Both must get the same plan: with 200 ms, which is on the threshold, it once gave 16. `bench --json` keeps the old count as `round_trips`.
