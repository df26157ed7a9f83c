# Waiting for every seat

This replaces the "four of five" rule of [log-recovery.md](log-recovery.md). The gate, the floor and the passes stay.

## The problem

With real processes, two disks of five were rolled back in a power cut while the third holder stayed down. The four served after 2.3 s, and 3 of 3
returned attestations were gone. The fifth then came back, and Raft cut its log without a word. The stamp, the sightings and the notaries' bookmarks had each
narrowed this gap, and none could close it: the four look exactly like a power cut with one dead host.

## Options

These were compared by argument, and only the chosen ones were built.

| For a log without a leader | Verdict |
|---|---|
| More hints | Each is on a disk or in a process that the same outage may take. Bookmarks also let a stolen notary key make the log wait |
| A checkpoint at an outside witness | Closes it, but needs a new service and a round trip for each receipt |
| Count the witnesses that have run on, and ask for n − q + 1 of them | Right, and my first design, with a new flag in the testimony. For an odd n those are a quorum, and elect a leader anyway. So the flag would have done nothing |
| **Every voter, or the root's word** | Chosen. It deletes the sightings, the bookmarks and the count of original folders |

The price: a power cut with one dead host, one emptied disk or one damaged folder now needs an operator. So does one in the middle of a seat's swap.

I considered making a known backup no answer either. Then a fleet that moved to new hosts would need a word for all five seats, and a whole-disk snapshot would pass anyway.

| Against a seat that returns with a higher term | Verdict |
|---|---|
| Ban its Raft id | The ban is in the very logs that are being ranked by term |
| Leap by a fixed number of terms | An earlier word's leap may have been rolled back too, and the second lands on the first |
| **A term from the operator's clock, inside the word** | Chosen. Tenths of a second since 2026 stay under the 2³² that a replica with a dead clock accepts, until 2039 |

| For the returning seat's entries | Verdict |
|---|---|
| Always set its whole folder aside | An alarm and a full copy for every seat that lost nothing. Two such seats of three would halt the log |
| Keep every tail that Raft cuts | An alarm at most changes of leader |
| **The whole folder if known commits differ, and else only the tail, if a word was used** | Chosen. The word travels among the claims, which no winner of an election can have missed |

## What the simulation found

Of the first 550 seeds 15 failed, for these reasons and two flaws in the checker.

- **A follower remembered a commit that it didn't hold.** openraft keeps a leader's commit index even from an append that it refuses. That follower ran on through the loss, was elected,
  and had the others take its new, uncommitted batch at that index for committed. I had thought only about what restarted replicas forget, and not about what running ones remember. The index is now cut to the follower's own log.
- **A founder that had never taken part** is no answer, and I also left it out of the quorum that a word needs. But it votes like any rolled-back disk. Such logs asked for a restore.
- **The command refused a seat in the middle of its swap,** since the new holder "answers with its own folder".
- **A diverged seat could be a new leader's only follower.** It needed the leader's tree to learn that it had diverged, and the leader answered nobody until it had committed.

Later seeds, about one in a thousand, found four more. A late request to sign from a leader that was declared gone began a dispute. A returning seat missed a fork under an *earlier*
term than its own. A founder that held a word for itself passed for a sound seat. And with two disks empty at once, which the faults had never allowed before, a second swap that began halfway
through the first kept both holders of that seat: six voters, with a quorum of four. That bug is in 0.4.0 too.

The checker's flaws: a delayed message makes a stalled follower look like a serving one for a moment, and a deposed leader can hold an entry at its confirmed index by chance, because notaries retry in order.

## The last run of seeds

Seeds 0 to 9,999 at c1bf5f18 had one failure, [an old checkpoint](bugs/old-checkpoint-forks-a-sound-replica.md). With that fixed, all 10,000 passed at e57a57f1, in 267 s on 32 cores with debug assertions on.
