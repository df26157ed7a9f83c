# Fewer round trips, and a plan for each path

**A cold proof of TLS 1.3 now has 20 dependent round trips, or 18 on a far path, where it had 22.** With towers it has at most 28, where it had 32. TLS 1.2 has 22, where it had 23. The offer names each session's methods, and one table of flights gives the count, the notary's pace and each plan's forecast.

Links are Mbit/s up and down, then the round trip in ms. P is the borrower and N the notary.

## The problem

At 240 ms the trips alone took 5.3 s, or 7.7 with towers, and the kernel's TCP made that 8.7 and 13.7. Near a notary the download binds, so any change that buys a trip with bytes loses there. No one plan suits both.

## How we measured

The machine was busy, and real runs varied by 10%. So we tuned in a *model*: real sessions on one thread, over a link in virtual time, with each party's clock run by 0.6 of its processor time. Its TCP doubles a window of 10 segments each round trip. It stops at the request's tag and adds three trips, so it leaves out the page's own slow start, the log and the lender's proof. Its figures repeat to about 0.02 s. [The last section](#near-paths-against-050) has real runs.

## Each change's own gain

Each row adds to those above, in the model's seconds on ideal links:

| | Trips: 2 KB; 8 KB | 2 KB, 20/100/40 | 8 KB | 6 KB, 8/30/70 | 2 KB, 240 ms | 6 KB, 2/10/150 |
|---|--:|--:|--:|--:|--:|--:|
| Before | 22; 32 | 1.28 | 1.81 | 4.30 | 5.52 | 11.69 |
| Hashed seeds, two rounds of tables, later bulk | 21; 29 | 1.24 | 1.69 | 4.00 | 5.25 | 11.55 |
| [Labels as MACs, and the lean release](labels-as-macs.md) | 21; 29 | 1.21 | 1.68 | 3.99 | 5.20 | 11.52 |
| The early question | 20; 28 | 1.25 | 1.71 | 4.05 | 5.04 | 11.52 |
| [The pace](#the-pace) | 20; 28 | 1.21 | 1.72 | 3.98 | 5.11 | 11.58 |
| The chained schedule, where it is chosen | 18 | | | | 4.53 | |

The second row's three changes were one rewrite of the rounds, and we didn't time them apart. By count the seeds save one trip, and the two rounds of tables two more at 8 KB. The early question gains nothing where bytes bind. TLS 1.2 at 2 KB stayed at 1.05 s.

**Hashed seeds.** N speaks last in AES, and then waited a whole trip for P's last seed. Both now hash it. We first meant to hash only that one. Hashing all ten deleted the seeds' messages, and with them a trap: after a round of towers, a table's fresh seed would have left before the announcement that it tests. N can grind a hash, which is harmless only while coefficients have 128 bits. So the linear test can never have 64-bit tags, which a prototype found worth 5 to 10% of the notary's arithmetic.

**The early question** saves a trip only if the bank's hello is back by then, so the client now opens that connection with its offer. P still does the S-boxes' arithmetic while it waits, on MACs that are unchecked, and posts nothing until they pass. Waiting for the check first would have put that arithmetic between two flights.

**The chained schedule** garbles two more inner hashes, 43,718 ANDs. Its last circuit gives the key before N has the IV. Constants were already in N's share alone, so P announces the first round without the IV, and N tells it with its own. Both schedules now do that.

**Towers by the round.** The first two rounds have few S-boxes, so they are always tables. The model's seconds, by the number of rounds that have towers:

| Case | 0 | 2 | 4 | 6 | 8 | 0, chained |
|---|--:|--:|--:|--:|--:|--:|
| 2 KB, 20/100/40 | **1.22** | 1.30 | 1.38 | 1.46 | 1.53 | 1.33 |
| 4 KB | 1.43 | **1.39** | 1.46 | 1.54 | 1.61 | 1.49 |
| 6 KB | 1.60 | 1.55 | **1.54** | 1.61 | 1.68 | 1.67 |
| 8 KB | 1.77 | 1.71 | **1.66** | 1.69 | 1.75 | 1.86 |
| 2 KB, 8/30/70 | 3.54 | 3.49 | **3.43** | 3.54 | 3.66 | 3.85 |
| 6 KB | 4.66 | 4.52 | 4.34 | 4.17 | **4.00** | 4.97 |
| 6 KB, 20/100/80 | 2.14 | 2.26 | 2.41 | 2.56 | 2.71 | **2.08** |
| 8 KB, 50/300/20 | 0.70 | **0.69** | 0.72 | 0.75 | 0.79 | 0.71 |

The forecast picks within a round or two of the best in the five rows that we worked through. But P knows only the round trip before its offer, and a wrong guess costs a slow link far more than a right one gains a fast link. So a near path gets all eight above 5 KB, and two from 3 to 5 KB, which spends the two trips that we saved.

**Later bulk.** Each round's strings are now a parcel of their own, and only garbled tables travel at the early pace. The old rounds sent a third of their share in each flight, but a flight holds two steps, so much of the test was left for the end. Each step is now granted an even share of what remains.

## The pace

Our first rule divided the keys' bytes by their seven round trips. It was no faster than 0.5.0 at 2 KB: the tables ran out two circuits early, and those trips carried little. The set-up really has three flights in the time of one trip, so the divisor is nine.

## Far paths on TCP

The trees waited behind a first flight that slow start takes six trips to send. We tried two cures. One makes the first flights small, 256 KB, and later ones large. The other hands the connection all the bulk at once, and lets messages overtake it. These are single runs on the kernel's TCP at 20/100/240, chained, with several side by side on a busy machine:

| | 2 KB, s | 6 KB, s | 2 KB with `initcwnd 100` |
|---|--:|--:|--:|
| An even pace | 7.48 | | 6.86 |
| Small first flights | 6.65; 6.66 | 7.55; 7.55 | 6.35 |
| Overtaking | 6.54; 6.53 | 6.71; 6.74 | 6.15 |
| **And P's trees leave at once** | 6.38; 6.48 | 7.18; 6.71 | 6.18 |
| And only 32 KiB unsent in the socket | 6.38; 6.38 | 6.60; 6.57 | 6.21 |

**We first chose wrongly.** One round of runs at 2 KB showed the two cures level, and the model agreed that small flights were near the floor, so we reverted overtaking and kept those (commit `0b5e5ca7`). But the model has no pacing, and BBR spreads each burst over a round trip, so a paced flight holds up the next message. That shows at 6 KB. It also hid that P's uplink was binding: the question waited 0.3 s behind P's own trees. On 10/50/200 overtaking gains 0.1 s, and on the ideal link nothing.

The last row may gain 0.1 s more, but wakes the notary several times as often. We didn't measure that cost, and left it out.

## The roofline

Eighteen trips at 240 ms take 4.32 s. But the first circuit needs 4.9 MB, which slow start takes 8.3 trips to send, where the protocol has three. The page adds a trip of its own slow start. So the floor on TCP is about 5.85 s, before any arithmetic, and **the target of 5.9 s is missed**, as is 6.2 s at 6 KB. With everything in, a build without link-time optimisation on a busy machine took 6.9 s for either size, or 6.05 and 6.26 with `initcwnd 100`. An unchained first circuit is smaller, and by the same count ends 0.3 trips later.

What could lower it:

- N could send 13 KB of padding behind its greeting, to double its window a trip sooner.
- P's first upload is 60 KB, which takes three flights of its own slow start. That binds once N's window is wider.
- TLS 1.2 could have its IV told too, and so end AES a trip sooner.

## Near paths against 0.5.0

Release builds on a quiet Zen 3, in turn, on `bench`'s ideal links. Each figure is one run's median in seconds. Commit `71e38fcd` also has other work, and precedes the overtaking, which these cases don't use.

| Case | 0.5.0 | `71e38fcd` | Target |
|---|---|---|--:|
| 2 KB, 20/100/40 | 1.380, 1.369, 1.396 | 1.365, 1.365, 1.388 | 1.35, missed |
| 8 KB | 1.979, 1.966, 1.990 | 1.996, 1.984, 2.005 | 1.8, missed |
| 6 KB, 8/30/70 | 4.454, 4.444, 4.462 | 4.218, 4.215, 4.221 | 4.25 |
| TLS 1.2, 2 KB | 1.161, 1.155, 1.176 | 1.214, 1.218, 1.216 | At most 3% more, missed |

Each gain is about 70 ms less than the model's. That is what [the late proof](cost-of-the-late-proof.md) and the other fixes since 0.5.0 had already cost, and our model left it out. One traced run of TLS 1.2 agrees: from the dial to the request it took 1,006 ms against 1,021, but the lender's proof then ended later. The borrower also syncs its count of sessions to disk before it dials and before it asks, which took 10 to 20 ms each time.

Telling the IV in TLS 1.2 should save it a trip of 44 ms. At 8 KB, four rounds of towers in place of eight would save about 0.09 s on this link, but the borrower would have to know that its link is fast.
