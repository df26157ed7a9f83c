# Admitting by what the link delivers

[queue.md](queue.md) replaces the experiments described here.

Held sessions now count for more, and low priority has other rules: see [fleet-simulation.md](fleet-simulation.md) and [backlogs.md](backlogs.md).
[spare-room.md](spare-room.md) replaces the guess of 1 Gbit/s for a link whose rate isn't known yet.

## The problem

A notary forecast its processors' work, and knew nothing of its link unless `bandwidth_mbit` was set. On separate machines
with every notary capped at 250 Mbit/s, one burst of 15 s tipped the fleet over, and it hadn't recovered 115 s later.
[notary-admission.md](notary-admission.md) had said that nothing can tell a full link from slow borrowers. No count of
bytes can. An experiment can: let fewer sessions send, and see whether the total falls.

## How we measured

`tools/bench/narrow.py` runs real processes in one network namespace, where the kernel caps what each notary sends. Borrowers
are `bench`'s, on 20/100/40 unless named. A link of 250 Mbit/s carries 4.9 proofs a second. The machine, a Zen 5 with
32 cores, was shared and at a load of 40 to 100, and the runs had a raised priority. Each figure is one run unless it
is a range. 0.2.0 ran with its own borrowers, which gave up after 30 or 40 s. The way by bytes owed was a development build, from before borrowers sent a priority.

## Two ways

Both need to know what has arrived, so a borrower now acknowledges every 128 KiB. The kernel's counts would stop at a proxy.

- **Refuse by the bytes owed.** Divide all that admitted sessions are still owed by the best rate seen, and refuse at 2 s.
  It is three lines, in commit `847dc35`.
- **A window on the oldest sessions**, which closes when many are slow and moves by whether their number matters.
  [The specification](../docs/spec/notary.md#the-link) has its rules.

| | 0.2.0 | By bytes owed | **Window** |
|---|--:|--:|--:|
| One notary at 250 Mbit/s, 15 borrowers a second: proofs a second from the 10th to the 50th second | 0.1 | 4.3 | 4.8 (four runs), 97% of the link |
| Nothing wrong, all on 2/10/100, 5 a second: failed; p99 | none; 6.31 s | 271 of 412 | none; 6.34 s |
| Nothing wrong, three kinds of link, 8 a second: p50; p99 | 1.50; 6.34 s | 1.60; 6.28 s, and 15 refusals | 1.54; 6.34 s |

The simple way takes slow borrowers for a slow link. It admits so few of them that it never sees a better rate, and stays
there. That decided it.

## After a burst

Two notaries at 250 Mbit/s had 7 borrowers a second, and 23 more from the 10th to the 25th second.

| p99 of those who arrived this long after the burst | 0 to 5 s | 5 to 10 | 15 to 20 | 20 to 25 | 25 to 30 | 40 to 45 |
|---|--:|--:|--:|--:|--:|--:|
| 0.2.0 | failed | failed | failed | failed | failed | 32.6 |
| The window alone, development build | failed | failed | 15.3 | 14.4 | 11.0 | 1.5 |
| And low priority for those refused for 2 s, development build | failed | failed | 7.8 | 7.3 | 3.2 | 1.6 |
| **And they stay out of a window that is 60% full**, release build | 4.6 | 2.4 | 2.5 | 2.6 | 1.5 | 1.5 |

The usual p99 is 1.5 to 1.8 s, so this run took 25 s to get there, against a target of 20. In its slow spans the
ordinary arrivals alone were 75 to 90% of the links. Three notaries at 8 a second took 20 s. A development build of the last row, on a busier
machine, was no better than the row above, so the rows don't isolate that rule. The fleet's simulation does: with nine
notaries, three seeds were back in 15 to 20 s with it and 20 to 25 s without, and 18% of all borrowers failed against 16%.

We had thought that the notary's queue was what lasted. It is gone in seconds. What lasts is the crowd of refused
borrowers, who ask for 15 s and compete with each newcomer, who then joins them. Serving newcomers first breaks that,
and only the borrower knows which it is, so the hello says. Its price is fairness by age: in a lasting overload, one who
is refused for 2 s will probably fail. Longer hints would also shed the crowd, but would fail borrowers on a fleet that had room for them. We didn't build that.

An outage of the log leaves the same crowd, which is why its failures said `over_share`. With the replicas frozen for
15 s at 80% load, 0.2.0 still had a median of 23 s forty seconds later. Now nobody who came over 5 s after the
outage failed, the p99 was 2.1 s after 20 s, and 97 of the 109 failures said `log_unavailable`. The rest said `busy`.

## What failed on the way

| First version | What happened | Now |
|---|---|---|
| A session's pace was the total over their number | In simulation, 2% of borrowers on 1 Mbit/s were half of the sessions present, and closed the window | The pace is weighted by bytes |
| Each sample was compared with the last | A real total varies by a tenth, so the window wandered from 13 to 41 sessions and held nobody | A line through six samples |
| The window sought the fewest sessions that fill the link | Real goodput was 10 to 13 of a possible 15, though on a starved machine | It also rises while its sessions are fast |
| One slow sample closed it | A growing crowd on 2/10/100 waited 12 s in place of 6.2 for its first 10 s | Two samples, since a growing crowd makes the experiment by itself |
| The line alone decided | One real flood in four fell to 0.8 proofs a second. We have no trace of that run. Another's showed noise fooling the line over a narrow range, and with no range it is never corrected | An earlier sample that did as well with far fewer sessions overrules it. Seven floods since have held |

## What is still weak

- The first seconds of a flood are admitted at up to 1 Gbit/s, before anything is known. In simulation those sessions take
  12 s on 250 Mbit/s and 34 s on 100, which can pass the handshake's limit. In the real floods, 7 to 10% of admitted sessions were left by their borrowers.
- Where borrowers are slow by themselves *and* fill the link, the window swings. In simulation, on 10 Mbit/s each, goodput
  was 93%, and the longest session took 14 s where one alone takes 5.
- The acknowledgements cost about 24 more context switches a proof. Side by side with 0.2.0, a notary took 68 and 70 ms
  a proof against 67 and 70.

## A sick link

A notary whose link has fallen to 2 Mbit/s looks, from inside, like one whose few borrowers are all slow. A probe to a
replica would tell them apart only if the replica is behind the same bottleneck. So the verdict is made cheap to get wrong:
the notary stops being ready and tells borrowers to prefer any other, and still admits whoever comes. Three slow
borrowers can therefore send traffic away from a quiet notary, but can't keep anyone from a proof.

## A large buffer

The least rate counted bytes that the kernel had taken. A slow link with a megabyte of buffer takes them at once, and then looks
silent for 8 s and more, which ended six sessions in a row on separate machines. It now counts acknowledged bytes. With
`bench --link 1/1/100/1000 --request 8192` the proof takes 107 s and one session. We couldn't make 0.2.0 fail with that
shaper, at 1,000 or 1,300 kB, so the gain is shown only by the rule's own test.

## The table of costs

`Plan::cost` was fitted to benchmarks, and the limits on what each party accepts were multiples of it. Now each step of
the protocol states the bulk that it sends, beside its demand for committed bits. The sum is 0.7 to 2.5% under the real
download in all six modes, and a test keeps it within about 3%. Processor time is those bytes times a rate that the notary
learns. Memory is still an estimate, though one formula for all modes: 14.0, 24.1 and 23.0 MB for 2 KB, where the heap
had shown 13.9, 22.6 and 20.9.

## A cut link is not a full one

The check under faults cut one region off for 8 s. After the cut had healed, its notaries stayed nearly shut for 18 s, with hints of 12 to 18 s, and 180 borrowers failed. While nothing was delivered, fewer sessions had always got "the same total", so the window had closed to its least, and the dead sessions held its places. None of our simulated links had ever fallen to zero. A second in which nothing at all is acknowledged now lifts the window, and doesn't count towards the verdict of a sick link.
