# A receipt across regions

With five replicas on three sites (a, b and c, with 2, 2 and 1 of them; a–b 80 ms, a–c 150, b–c 200), a borrower at c
waited 0.75 s for its two appends. The goal was 0.65, and 0.47 if possible. Each append was a round trip to the leader,
one to a quorum to commit, and one to a quorum for signatures: 200 + 80 + 80 with the leader at b.

## Options

A receipt must show that its entry can never be lost or moved, so no replica may sign before it knows of the commit.

| Option | Why not, or why |
|---|---|
| Sign with Raft's acknowledgement | Rejected in [log-receipts.md](log-receipts.md): the tree may be overwritten. Putting the term into the signed text would mend that for plain Raft, but lenders and monitors would have to learn a new kind of checkpoint |
| Followers sign unasked when they learn of the commit | Gains nothing. The leader's request already travels with that news |
| Followers send their signatures straight to the notary | The right path, but each append would go to all five replicas, and the notary would gather the signatures |
| The notary appends through its nearest follower | The same path, but that follower's faults would hold up appends, and need a hedge of their own |
| **Followers send their signatures to each other, and the notary also asks its nearest one for the receipt** | The same path if the region has a replica. The append still goes to the leader, whose answer is the fallback, so nothing new can hold it up. The receipt is unchanged |
| **Place the leader by the farthest quarter of the notaries** | By the mean, a beats b by 17 ms, far under the bar for a hand-over. For c it is 50 ms on each append, and the slowest borrowers are the ones that count |

The first four were compared by argument. The last two were built.

## In simulation

`log-sim regions`, 55 sessions a second in all, 1 ms a sync. Medians for both appends, in ms.

| Version | Leader | a | b | c |
|---|---|--:|--:|--:|
| 0.2.0's path | b | 495 | 340 | 737 |
| The same | a | 342 | 495 | 640 |
| Receipts from the nearest follower | b | 336 | 339 | 584 |
| And the new placement, which moved the leader from b | a | 339 | 334 | 482 |
| And 12 batches under way in place of 4 | a | 328 | 325 | 474 |

The first row is within 15 ms of what separate machines had shown. The floor for c is 2 × (150 + 80) = 460.

## On separate machines

Five replicas and three `log-load` hosts, two cores each, with delays added between sites. Three rounds of 15 s in one
run for each row. The figures are for c: the median of one receipt, and the 99th percentile of both, in ms. The new
replicas were development builds, and the clients were new in every row.

| Replicas | Sessions a second | Dialled with | One receipt, p50 | Both, p99 |
|---|--:|---|--:|--:|
| 0.2.0, leader at b | 60 | BBR | 369–370 | 804–918 |
| Three new and two of 0.2.0, leader at a | 60 | BBR | 306–307 | 635–643 |
| New, 16 appends under way to a follower | 60 | BBR | 240 | 554–623 |
| The same | 2,000 | BBR | 268–290 | 652–698 |
| 64 appends under way | 2,000 | BBR | 240–244 | 552–651 |
| The same | 2,000 | CUBIC | 239 | 495–508 |
| The same | 60 | CUBIC | 234–236 | 479, 480, and 630 in the first round |

Two things showed only here.

- **Under load the gain was halved.** With 12 batches in 80 ms, each followed by the news of its commit, 16 appends
  don't cover c's 150 ms. The simulation showed it too once I raised its rate: 486 ms, and 469 with 64. While appends
  are large the limit stays 16, since all of them must cross the link within 3 s.
- **The slowest receipts came from the leader after all.** Those machines default to BBR, which every 10 s lets only four
  packets be under way. I didn't see that in a capture, but CUBIC as the default removed the tail. The log now asks for
  CUBIC on the connections that it dials. The last two rows set it with `sysctl`, before that change.

In the mixed row, c's follower lacked the signature of the old replica at a, and the leader's answer came first, as it
should. A new leader hands over for distance only to a new replica, since the two releases measure distance differently
and could pass the leadership to and fro.
