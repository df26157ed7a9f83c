# Finding a new leader, with 5,000 notaries

A client in doubt sent up to 140 requests a second to the replicas that had to elect. Five replicas on four cores, on a loaded machine, one run each:

| After one kill | Elections | Longest pause | Attestations a second, of 200 |
|---|--:|--:|--:|
| Before | 11 | 2.2 s | 27 |
| After | 1 | 0.4 s | 186 |

Four changes were made together, and not measured apart. A replica holds a seeking poll until it takes over. Detours take turns. Failed requests back off.
And a new leader no longer relists all notaries for each first report, which was quadratic. Backoff alone wasn't built, since it delays the news.

A poll now names a hash of the revocations that the caller has, and gets the rest. A bare count would let a replica that lies, or a restore, hide one. Each address has its own cursor for the same reason.

## Slow disks

Fixed limits made a leader with slow syncs hand over to one that was no better. They now stretch to five syncs, by its own writes or its commits.
Doubling them after each barren term wasn't built, since it needs those terms first. With syncs of 1.6 and 2.2 s, proofs had timed out after 20 s. They now take 6.4 to 8.8 s.
A log whose replicas all start on such disks still elects no leader in the simulation. I haven't found why.
