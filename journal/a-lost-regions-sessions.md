# The sessions that a lost region takes with it

## The problem

With the farthest of three regions lost, `bench` on one machine has a p99 of 6.3 to 6.6 s, and the target is 5.0. The slowest are the seven borrowers of 264 whose sessions were under way there. Newcomers, who dial every region at once, take 4.3 to 5.0 s.

| Seconds, for a request of 8 KB | Before | After |
|---|--:|--:|
| Lost in the first session | Up to 1.9, and about 1.3 at the p99 | The same |
| Until a heartbeat is overdue | 0.3 | 0.3 |
| Dialling the region's other notaries | 0.12 | 0 |
| Dialling the next region, at 190 ms, and the hello | 0.57 | 0.57 |
| The spare's set-up | 0.35 | 0.35 |
| The handshake and the request | 3.1 | 3.1 |
| The page, both appends and the lender's proof | 0.9 | 0.75 |

The rows up to the set-up are counted from the limits and the round trips. Their sum matches the traces, which show the change of notary 1.3 to 1.4 s after the freeze.

## Options

| Option | Saves | Verdict |
|---|--:|---|
| **Seek a spare in every region at once** | 0.12 s | Built. The far dials are dropped once a near notary has answered |
| **[One round trip to a quorum](completing-a-quorum.md)** | 0.16 | Built |
| Keep a far notary's greeting ready | 0.38 | Not built. Every proof would cost far notaries two more handshakes, or about 2% of the fleet's capacity |
| Keep only a far TCP connection | 0.19 | Not built. Every session would hold two more of the connections that a notary limits against floods |
| Change over at the spare's admission | 0.07 | Not built. A live notary must be left only for a spare that is set up |

## Figures

The whole benchmark needs more than the four cores that we had: both builds gave 7.2 to 8.8 s there. So we ran only the lost region's borrowers, with `--from c --rate 2.7 --duration 15s`, three seeds, and the two builds in turn.

| Seed | The slowest, before | After | Newcomers with 2 KB, before | After |
|---|--:|--:|--:|--:|
| 0 | 7.32 s | 6.13 | 4.60 | 4.41 |
| 1 | 6.62 | 6.43 | 4.31 | 4.35 |
| 2 | 6.91 | 6.70 | 4.69 | 4.50 |

The first row flatters us, since its slowest borrower finished just before the freeze in the second run. Borrowers who were caught in both runs gained up to 0.33 s, and in the last row nothing.

## What stands in the way

**The target is missed.** A far session takes 4.4 to 4.7 s by itself, so even a verdict that took no time would leave 5.7 s. Only a session with about six fewer round trips could reach 5.0.

Since [the gate](one-gate.md), a notary's second flight waits for the log's leader. In the farthest region that is 150 ms, against a borrower's 40, and it probably explains why that region's p99 rose by 0.1 s. The borrower needs all of that flight's trees before it asks for the key exchange, so holding back only their last frame could hide the wait. We haven't tried that.
