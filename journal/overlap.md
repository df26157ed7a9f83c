# Keeping the uplink busy during the round trips

## The problem

On the reference link (20/100 Mbit/s, 40 ms) a session uploads for 730 ms and waits for about 29 round trips, or 1,160 ms. One after the other, with the arithmetic, that is over 2 s. But bulk written ahead on a TCP connection delays every message behind it.

## The options

| Option | Why not |
|---|---|
| All bulk before dialling (commit `8e66ca6`) | the sum of both times |
| A second connection for bulk | it shares the bottleneck's queue, so it delays messages just the same; a second handshake; worse in a browser |
| Priorities, with a window fed by a rate estimate | clocks in protocol code, and an estimator that must converge within a second |
| **A fixed slice of bulk behind each flight** | chosen |

A party that has just spoken has a round trip to wait, so it tops its flight up to a fixed size. No clock is involved. On a slower link the slice takes longer than the round trip, but those bytes had to go anyway. Both parties run the same program, so the sender knows the step at which each parcel is needed and sends the rest then.

## Numbers

These come from a virtual-time model of the link around the real session code, with measured CPU time and no lender's proof. Waits are in ms.

| Notary's flights | Borrower's flights | 2 KB request | 512 B | 8 KB | 2 KB at 8/50, 60 ms |
|--:|--:|--:|--:|--:|--:|
| 448 KiB, dialling after the set-up | 96 KiB | 1,769 | 1,541 | 3,092 | 3,216 |
| 448 KiB | 96 KiB | 1,675 | 1,493 | 2,988 | 3,110 |
| 160 KiB | 96 KiB | 1,766 | 1,569 | 3,110 | 3,314 |
| 288 KiB | 64 KiB | 1,763 | 1,406 | 3,129 | 3,131 |
| 288 KiB | 96 KiB | 1,642 | 1,490 | 3,043 | 3,090 |
| 288 KiB | 128 KiB | 1,747 | 1,505 | 2,893 | 3,344 |
| 304 KiB | 88 KiB | 1,629 | 1,469 | 3,056 | 2,998 |

## Wrong guesses

- We thought that a slice too large cost nothing, since the link is busy either way. It costs up to 100 ms. The upload then ends early, and the round trips left over overlap with nothing. The best size spreads the upload evenly up to the first round of AES, so it grows with the request: it was 48 KiB plus 20 bytes for each byte of capacity, and is 28 with the order below.
- We sized the notary's slice to a full round trip of the downlink. But when both parties send at once, flights come every half round trip, and the set-up's messages queued behind the slices.
- A larger first flight from the borrower, to fill an idle gap in the trace, changed nothing or lost 20 ms.

## Dialling

The trace showed the uplink idle for 170 ms around the two round trips of dialling. The server is now dialled during the set-up's second part, which is the 94 ms between the first two rows. Commit `a04311a` made that change, and its parent dials after the set-up.

That bends the rule that the server is dialled last, which exists so that a slow set-up can't run out the server's handshake timer. So the first part of the set-up is the gauge. It moves about a fifth of the bytes, and if it took over 1.5 s, the borrower moves all the rest before it dials.

## One-hot steps in the key schedule's flights

When [fewer local proofs](local-hashes.md) took 0.44 MB off the upload, we expected 170 ms off the wait and got 25. The trace showed why. The uplink now finished at 740 ms and AES began at 1,060, because the handshake couldn't start until 610. Before it stood a chain of flights, the one-hot vectors' seven steps, each queued behind a slice of bulk. Nothing needs those vectors until AES.

We searched the same model over which steps go before the dial, beside it, or after which step of the key schedule, whether a step jumps the queue of parcels, and four sizes of flight: a few hundred random and mutated points.

| Order | Wait, ms |
|---|--:|
| Three steps before the dial and three beside it (`c076407`) | 1,615 |
| No step in the key schedule: the best other point found | 1,642 |
| **One before, two beside, three in the key schedule, each ahead of other bulk** (`1efe959`) | 1,443 to 1,455 |

The last step follows just before AES in every row. The best 14 points all had the same places in the key schedule and let steps jump the queue, while their flights' sizes varied widely, so each party keeps one size. With real sockets the median went from 1.68 to 1.52 s.

What is left is mostly round trips. Two more savings are estimated and not built: challenging AES in stages (55 ms), and sending the request under a key that the notary can derive only if the linear test passes (40 ms; it needs a Pedersen commitment in place of the hash, and so a new argument).
