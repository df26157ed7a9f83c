# Review: completed quorums, and a notary's marks

A model that wrote neither change reviewed `4ddc8961`, in which [a far follower completes a quorum](../../docs/spec/log-recovery.md#a-far-follower-completes-a-quorum), and `7f84a609`, which [notices a cloned notary](../../docs/spec/clones.md). It read the code, and ran the release programs of `82f6bb9c` under faults. It found no fault in either.

## A follower commits only what the leader could

| Case | Why it holds |
|---|---|
| Unsynced disks | The leader counts openraft's matched indexes. openraft answers the follower's first heartbeat only once the log is flushed up to the batch that it names |
| Counting one voter twice | Only voters that weren't counted are told |
| Batches of earlier terms | The leader names only its own, and the follower refuses any other |
| An election | A follower that has voted refuses the first heartbeat. If it votes between the two, the batch is already committed |
| Learners, and changes of members | Only voters of one applied set are counted or told. The set and the indexes come from one reading of the metrics |
| Restarts, old disks and late messages | Both heartbeats pass the gate before and after Raft sees them. A follower that has testified or restarted has shut that term out, until the leader commits without it |
| Signing two histories | The follower signs only the tree that it has applied, under the same origin and roster as when it is asked |
| A log that went back | The leader waits for its verdicts on remembered checkpoints before it tells anybody |

One thing is new: followers can give a session's receipt before the leader knows of the commit. The leader's reads of a notary's keys aren't affected, since only commitments and attestations get receipts from followers.

## Marks end no honest session

A notary makes one mark for each count, and compares every answer with its latest mark. So a late, repeated or reordered answer can't pass for another copy's. A restart draws a new life, and marks go by the node, so a new signing key changes nothing. A release now waits for the leader's answer, but the attestation that follows needs the leader anyway.

The change catches fewer copies than "the leader remembers" suggests, as its page says. Two more cases came from reading, and weren't reproduced:

- A candidate answers marks from its own memory. If it loses, and the earlier leader wins again, a session can pass although that leader has the other copy's mark.
- A notary that reaches the leader through a follower takes that follower's word for the answer. So a stolen replica key could hide a copy.

## What was run

The real processes had 40 ms between regions, and disks that lose unsynced writes at a power cut. A checker outside the product held the records against the promises.

| Run | Size | Result |
|---|---|---|
| `log-sim`: plain, `--reseats`, `--tangled`, `rollbacks` and `forgotten-reply` | 800 new seeds | All passed |
| Five replicas. The leader hears only one follower, syncs are slow, and then power fails | 29 rounds, 39,130 entries | All 7,609 checkpoints that were seen fit the final tree, and no folder was set aside |
| Five and three replicas under power cuts, old and empty disks, partitions, pauses and key rotations | 33 faults, 1,305 borrowers | No promise broke. Six borrowers failed, each with a dead or paused notary or in a long outage of the log |
| From five seats to seven and back | 5 changes, 281 borrowers | None failed |
| An upgrade from 0.6.0 with four kills of the leader, and then the replicas back to 0.6.0 | 200 borrowers of both releases | None failed |

No notary in any run took itself for a copy.

One more run with three replicas had no idle processor, and its emulated network shared those cores. The log and the proofs were sound, but 16 of 636 borrowers failed and the bank waited over 30 s. A second run had a core for the network, the two faults under which they had failed, and neither problem. It is in the table, and didn't repeat the first one's declared seat.

## What wasn't checked

- No real memory was cloned or restored. That marks catch a copy rests on reading and on the project's tests.
- The cost of marks to the leader of thousands of notaries wasn't measured.
- The runs didn't count how many receipts came by a completed quorum. An append took 46 ms on average, which is one round trip, so most did while there was no fault.
- No check was removed from the code to see whether these runs would notice.
- No stolen replica key was tried, and no log with an even number of seats.
