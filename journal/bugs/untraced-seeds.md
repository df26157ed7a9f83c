# A log with slow disks resumed late after rival elections

**Found by** a run of new seeds of the simulation from 9600000, at 8bebd047: `9604429 --case=slow-disks` and `9606794 --case=slow-start`. Both have syncs of 2.2 s, and neither lost anything. That run's third failure, `9605176 --tangled`, is [a fault of restores](restore-into-more-seats-forked-the-log.md).

**Causes.** Each replica timed the others by its own disk.

1. Before it stands, a replica asks whether a quorum would vote for it. Voters said yes although they had only just voted. In 9604429 a seat with a quick disk asked while three slow ones were saving their votes. Their answers came in the very millisecond in which the first candidate won, and unseated it. In 9606794 seats that started late did the same, and four stood in one term.
2. A leader waited 3 s for a reply, or longer once its own syncs or its commits were slow. In 9604429 the next leader had a quick disk, and a slow follower needs up to two syncs to answer. So appends timed out, no commit taught it to wait longer, and it stepped down after 15 s.

**Fix.** A replica supports no rival for four of its own syncs after a vote. A quorum that needed a slow vote includes a slow voter, so no message had to change. And every Raft reply gets 30 s, since unanswered greetings already close a dead connection after 2 s.

| | 9604429, whole run | 9606794, until receipts |
|---|---|---|
| Before | Misses its deadline | Misses its 30 syncs |
| Only the longer wait | 35 s | Misses its 30 syncs |
| Only the refusal | 35 s | 13 syncs |
| **Both**, in "Let a winner that needed slow votes keep its place" | 33 s | 13 syncs |

Wider deadlines were proposed, and would have hidden a needless pause of 20 s. Putting each seat's sync time in its greeting would need a new level of the protocol, and wasn't built.

**Other seeds.** 500 new seeds of each case pass. In the 200 that the old code ran too, it also passed, so the fault is rare. In those, `slow-start` took a median of 13 syncs before and after, and its 95th percentile fell from 20 to 18.

**Failover.** The median and the worst time until receipts in `log-sim pause`, over 20 seeds, in ms:

| Loss | One site | Three regions | One site, syncs of 250 ms |
|---|--:|--:|--:|
| Leader killed | 190; 274, unchanged | 771; 839, unchanged | 1,850; 2,040 before. 1,796; 2,096 after |
| Leader frozen | 799; 892, unchanged | 1,250; 1,397, unchanged | 2,261; 2,749 before. 2,312; 2,607 after |
| Leader cut off | 802; 896, unchanged | 1,413; 1,435, unchanged | Not run |
| All lose power | 633; 948, unchanged | 1,603; 1,710, unchanged | Not run |

**What stays.** In 9606794 one candidate was refused while the others were still recovering, and all then waited out an election that was already lost. That costs four to eight syncs, and can still happen.

**Test.** `a_rival_does_not_unseat_a_winner_that_needed_slow_votes` replays both seeds, with their deadlines unchanged.
