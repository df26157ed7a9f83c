# A slow follower cost the leader its place when other seats came back

**Found by** the fault tester's `slow-disk-follower`, [which saw a stall of 0.8 s](../promises-checked-0.6.0.md#the-failures) and then an election.

**How it showed.** Two replicas of five were down, and the quorum needed a follower with syncs of 200 ms. When the two came back, the log paused twice, and one borrower waited 5.4 s.

**Causes.** There were two.

1. Each start makes a claim, which every replica saves with two syncs before it answers any message that carries it. Two starts make 0.8 s. Heartbeats waited too, so the leader's lease of 450 ms lapsed, and it went quiet.
2. The simulation then showed another. A round of signatures asked each replica once. The two that had just come back refused, and the round waited for the slow one although they had caught up meanwhile. After 0.7 s without a signature the leader handed over.

**Fix.** A heartbeat of the leader that a replica already follows waits for no claim. A start counts only on batches that were made after its claim, and a message with a batch still waits. And a round asks a replica that refused again every 100 ms, until all have answered once.

| `log-sim run --case slow-follower` | Seeds with a new leader |
|---|--:|
| Before | 2 of 20 |
| With the first change | 5 of 100 |
| With both | 1 of 100 |

**What stays.** Commits still wait for the slow follower's claims, since those must be on a quorum's disks. We didn't repeat the fault tester's run.

The one seed that is left, 84, lost its leader before any seat came back. With syncs of 600 ms the slow follower applied nothing for over 2 s, and so signed nothing. The leader then handed over, though no other quorum was to be had. The case now ends early for that, and we tried no fix.

**Test.** `a_leader_stays_while_the_slow_follower_that_it_needs_saves_claims` in `tools/log-sim/tests/seeds.rs`.
