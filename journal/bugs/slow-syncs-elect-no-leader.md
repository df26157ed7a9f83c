# With slow disks, candidates kept unseating each other

**Found by** a model that tested the log's core.

**How it showed.** With 250 ms a sync on all five replicas, the log served well. When its leader was killed, it had none for 3 to 17 s, and used up to 28 terms.

**Cause.** No timer allowed for a sync. A candidate syncs its vote before it asks, and the next in line stood 80 ms later. From then on openraft's timer fired
every 250 to 450 ms, and each new term queued another sync everywhere.

**Fix.** Raft's log keeps the median time of its last seven writes, up to 500 ms. A turn lasts two of those longer, and a replica doesn't stand for four to
eight after it has voted. These are five seeds each of `log-sim pause --distance 0 --sync MS`, with the seconds until a leader has committed:

| Sync, ms | Loss | Terms before | Seconds before | Terms now | Seconds now |
|--:|---|--:|--:|--:|--:|
| 2 | kill | 1 | 0.2 to 0.3 | 1 | 0.2 |
| 150 | kill | 2 to 6 | 1.4 to 3.9 | 1 | 0.6 to 2.1 |
| 150 | freeze | 2 to 7 | 2.1 to over 4.5 | 1 | 1.6 to 2.3 |
| 250 | kill | 1 to 6 | 1.6 to over 4.5 | 1 | 1.5 to 2.4 |
| 250 | freeze | 4 to 5 | over 4.5 | 1 | 2.1 to 3.2 |

**Cost.** If a candidate dies in its election, the next waits those syncs out.

**What is left.** Even one election on such disks can pass the limit of 2 s. The candidate's vote, the voters' and the first batch are synced one after another,
and a frozen leader is first missed for 0.8 s. [A later fix](slow-syncs-halt-the-log.md) shortened the times above: with 250 ms, a freeze now costs 1.7 to 2.4 s.

**Tests,** in `tools/log-sim/tests/seeds.rs`: `one_election_follows_a_loss_though_every_sync_is_slow`, and
`known_issue_a_frozen_leader_costs_over_two_seconds_if_every_sync_is_slow`.
