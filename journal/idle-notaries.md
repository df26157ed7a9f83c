# What idle notaries cost the leader

**The problem.** 5,000 idle notaries should take at most 0.3 of the leader's core. That is missed so far: they take 0.6 to 0.8 on a busy machine, and [0.8 to 1.0 on a quiet one](timing-0.6.0.md#the-log).

`log-load`'s stand-ins send what real notaries do: a report into a pool, which is answered with a sample of 16, and two questions about their keys. With three replicas, a development build and six shared cores, three rounds took 1.31, 1.06 and 0.88 cores:

```sh
log-load --replicas 3 --notaries 5000 --seconds 10 --rounds idle --repeat 3
```

That is 3.9 requests a second from each, at about 45 µs. The profile is flat. A quarter is the kernel's, a tenth the allocator's, and much of the rest is a task for each answer and a new place in the lobby at each request.

| Option | State |
|---|---|
| An idle node polls with each report, and once between two. Ready answers get no task, samples are shared, and a node takes a new place in the lobby every 5 s | Taken. The parts were not measured alone |
| One poll a second, with revocations pushed | Not built. After an election, some idle notaries would have heard no leader for over 2 s, and refuse sessions |

**The gain is about 30%.** With 900 stand-ins, four rounds took 0.26 to 0.29 cores before, and 0.18 to 0.21 after. Both ran at once, at a load of 175 on 32 cores. The earlier program was a release build and the later a development build, which counts against the change.

With 5,000 there is no fair pair. At such loads most runs of either program never got all of them connected. Before the change, first rounds took 0.51 to 1.5 cores, and after it the only one took 0.73. A gain of 30% wouldn't bring 0.9 down to 0.3. Time it again on idle cores, with the stand-ins on other machines.

**The cost.** An idle node's polls are up to 520 ms apart, where they were 400 ms and a round trip. So it may hear of a revocation, or doubt a frozen leader, 120 ms later. A node with other work polls as before. Reports still come each second and last for three.

The simulation's notaries now run the stand-ins' routine, and date their commitments. None of its limits changed.

## A second pass, at 5,000

| Change | What the profile or the code showed |
|---|---|
| A connection's task writes ready answers itself | It used to queue them to itself, and a task that wakes itself also wakes another thread |
| Polls within 10 ms share the seats and the level of a status. State, time, size and revocations are still read for each | Each poll copied the membership several times |
| A status is encoded from borrowed texts, and a sample is drawn without hashing | Allocation was over a tenth |

The parts were not measured alone. The same stand-ins ran against the old and the new replicas in turn, in development builds. All were on six cores, at `nice -n -15`, on a machine at a load of 170 to 280:

| Replicas | The leader's cores, in rounds of 6 s |
|---|---|
| Old | 0.97, 0.95, 0.98 |
| New | 0.63, 0.59, 0.66 |
| Old | 0.96, 0.83, 0.92 |

**That is a third less, and still twice the goal.** Other runs of the new code took 0.68 to 0.92. A notary wakes the leader 2.4 times a second, so each time costs about 55 µs here. The kernel has 39% of that, which includes delivering the reply over loopback, and samples about 11%. The rest is flat, and its hottest lines are first touches of memory, so the compilers beside it may count for much. It wasn't timed on an idle machine. If it is as slow there, only fewer wakes will do, and one poll a second was refused above.

## A fleet that reconnects all at once

On a machine at a load of 300, two runs never got 5,000 connected, and saw "tls handshake eof" for a minute. So we froze all three replicas for 4 s, which makes each notary drop its connections, and counted the replicas' sockets afterwards. That was a release build from before the change above, at loads of 90 to 130.

| Stand-ins | All connected again |
|--:|---|
| 200 | Within 3 s, at the first count |
| 900 | The same |
| 5,000 | After 27 s in one run. In another, 92 to 97% after 37 s |

So thousands do hold each other up, and a fleet of 200 didn't. The code has three things that feed such a storm:

- A poll that isn't answered in 2 s closes its connection, so a slow machine turns polls into handshakes.
- A notary dials again about 150 ms after a failure, however many have failed.
- A replica keeps 1,024 unfinished handshakes and turns out the oldest, whose work is then lost. Under a limit of fewer than 8,192 open files it keeps an eighth of that limit, which can be fewer than 200.

We first doubted the third, since in one stalled start no replica logged it. Then we counted dials, sockets and CPU time each second after the thaw. The stand-ins had two or three cores for all 5,000, and used them up, while the replicas took under one each. Each replica stayed at its 1,024 unfinished handshakes and took about 2,000 dials a second, so it turned each out after half a second, before its slow caller was back. Real notaries have a core each, but one that is far away is slow in the same way.

The stand-ins also lost time to the client itself. While the leader was in doubt, it looked 20 times a second for a detour through each replica, even with no connection to it.

| Client | Stand-ins' cores | Outcome |
|---|--:|---|
| As it was, with 4,400 joined | 3 | All connected after 14 s and 39,000 dials |
| A pause after a failed handshake, which doubles up to 1 s | 2 | Half connected after 30 s and over 150,000 dials |
| The same | Part of 6 | All had heard the leader after 24 s |
| Up to 4 s if the replica had answered the hello, and a detour is sought only through a follower that has answered | 2 | Nine tenths connected after 9 s and 28,000 dials. In two rounds, all had heard the leader after 16 and 24 s |

The last is kept. The pause stays within 1 s where nothing answered, since a proxy in front of a dead replica fails in that way, and there is none after a refused dial. Replicas dial each other as before.

**Dials are no longer wasted by the hundred thousand, but a quick return is not shown.** The runs had unequal shares of a busy machine, and 5,000 stand-ins need 1.7 cores even when idle, which left them little for 15,000 handshakes. Time it on idle cores:

```sh
log-load --replicas 3 --notaries 5000 --rate 1 --seconds 10 --rounds idle,freeze --repeat 3
```
