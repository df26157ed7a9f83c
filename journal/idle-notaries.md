# What idle notaries cost the leader

**The problem.** 5,000 idle notaries should take at most 0.3 of the leader's core. That is not shown yet.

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

Which matters most is not settled. We guessed the third. But in the one stalled start whose replicas logged their reasons, none was turned out: 13,400 connections were reset by the stand-ins, and 8,200 timed out. All 15,000 connections came from one starved process, which may itself be the cause. Nothing was changed. The first thing to try is a pause that grows with each failed handshake.
