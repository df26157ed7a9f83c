# Pausing downloads on a full link

## The problem

[The ceiling](link-ceiling.md) still let floods overfill a narrow link. On real TCP with no stated rate, 20 Mbit/s lost 140 of 148 admitted sessions, and 5 Mbit/s lost all 389. We traced each loss on both sides.

| How a session was lost | Cause |
|---|---|
| The handshake's 25 s, or the bank's 28 | A borrower dials its bank by the rate so far. Downloads that started later then took that rate away |
| The least rate | Twelve downloads could always start, which on 5 Mbit/s leaves little over 32 KiB/s each |
| 9.5 s of silence, with 64 kB packets | The link's buffer holds one packet, and the flows that have it lock the others out |
| A hello's second of silence | The borrower hung up in the queue, and was admitted before its goodbye came. We saw this mostly on a starved machine |

A bank was also left waiting until its own 30 s, because the borrower looked at that connection only after the set-up's first steps.

## Options

| Option | Result |
|---|---|
| Start with two downloads and search more carefully | It passed nearly every simulated test. On real TCP it lost 12 of 46 and 30 of 72 at 20 Mbit/s. Any delay at the start passes for a gain, and a wrong admission can't be taken back |
| Cap TCP's retransmission timer | Not built. A locked-out flow is dropped on the notary's own host, where the timer doesn't back off anyway |
| **The same search, and pause the younger half when it gains nothing** | Chosen. It is a direct test of the link, and it makes a wrong admission cheap |
| That alone, without the window | 12 more simulated tests fail, most for their waits. So the window stays, and decides only while the link is open |

A paused session gets 64 bytes for each heartbeat, so borrowers of every release take it for a busy notary, and the protocol is unchanged.

**Wrong guesses.**

- That the total is steady. Over half a second it swung from 38 to 138 Mbit/s on a link of 100. Every verdict that opens the link now takes seconds, or two trials.
- That a quick download shows room. BBR gave single downloads five shares of a full link, which let 81 onto 100 Mbit/s. Such a crowd is now doubted once.
- That a crowd which grows without a gain is suspect even if the total has fallen. That paused weak borrowers for 56 s of 120 in simulation.

## Every run

Each is `narrow.py --notaries 1 --threads 4 --seconds 20 --warmup 0`, with 3, 6 and 12 borrowers a second on 5, 20 and 100 Mbit/s. The builds lacked link-time optimisation, except "before". Up to 18 ran at once on five cores of a machine whose load was 50 to 300. Cells are sessions lost, of those admitted.

| Mbit/s, stated | Packets | Before | No pauses | Draft 1 | Draft 2 | Draft 3† |
|---|---|--:|--:|--:|--:|--:|
| 5, none | 1,500 | 389/389 | 3/13 | 0/8 | 0/23 | 0/10 |
| 5, 5 | | 0/8 | | | | |
| 5, 50 | | | 2/10 | 0/8 | 0/8 | 1/16 |
| 20, none | | 140/148 | 12/46 | 0/42 | 0/32 | 0/31 |
| 20, 200 | | 2/41 | 1/32 | 0/53 | 0/32 | 0/31 |
| 100, none | | 3/152 | 6/145 | 0/172 | 0/139 | 1/103 |
| 100, 1,000 | | 0/150 | 6/154 | 0/188 | 0/143 | 0/92 |
| 5, none | 64 kB | 70/70 | 0/11 | 0/9 | 0/12 | 0/18 |
| 5, 5 | | 0/8 | | | | |
| 5, 50 | | | No start | 0/7 | 0/8 | 0/17 |
| 20, none | | 6/38 | 39/89 | 0/28 | 0/19 | 10/44 |
| 20, 200 | | 18/55 | 30/72 | 0/35 | 2/37 | 23/69 |
| 100, none | | 3/137 | 2/151 | 0/154 | 0/145 | 9/60 |
| 100, 1,000 | | 18/167 | 8/149 | 18/184 | 1/153 | 3/59 |

The last build that we measured follows, with the goodput and the bank's longest connection. It lacked one later rule, that many earned places excuse a crowd, and its borrowers tried a bank for 20 s where they now try for 16.5. The targets are 1%, 85% and 20 s, and **bold** misses them.

| Mbit/s, stated | Packets | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| 5, none | 1,500 | 0/18, 93%, **29 s** | **1/19**, 90%, **28 s** | **2/20**, 85%, **27 s** |
| 5, 5 | | 0/8, 94%, 8 s | 0/8, 95%, 9 s | |
| 5, 50 | | 0/13, 95%, **24 s** | 0/11, 95%, **21 s** | 0/10, 94%, 20 s |
| 20, none | | 0/32, 93%, 15 s | **1/39**, 93%, **26 s** | 0/34, 95%, 18 s |
| 20, 20 | | 0/32, 93%, 7 s | 0/32, 95%, 4 s | |
| 20, 200 | | 0/31, 92%, 18 s | 0/32, 95%, 20 s | 0/32, 95%, 18 s |
| 100, none | | **2/43**, **24%**, 20 s† | 0/161, 94%, 15 s | |
| 100, 100 | | **4/55**, **29%**, 13 s† | 0/158, 94%, 4 s | |
| 100, 1,000 | | **44/83**, **31%**, **28 s**† | 0/157, 94%, 8 s | |
| 5, none | 64 kB | 0/10, **74%**, **30 s** | |  |
| 5, 5 | | 0/8, **81%**, 20 s | |  |
| 5, 50 | | 0/9, **65%**, **21 s** | |  |
| 20, none | | 0/14, **34%**, **22 s** | |  |
| 20, 20 | | 0/32, **77%**, **22 s** | |  |
| 20, 200 | | **1/23**, **60%**, **28 s** | |  |
| 100, none | | **28/70**, **20%**, **28 s**† | 0/157, 93%, 12 s | |
| 100, 100 | | **2/59**, **34%**, 14 s† | 0/158, 96%, 3 s | |
| 100, 1,000 | | **41/76**, **21%**, **27 s**† | **5/181**, 95%, **26 s** | |

† The cores were starved, so that notaries lost their log, or even a true rate filled only a third of the link.

`faults run --only full-links --rate 1 --seed 1`, run once on that build, kept every promise. Its crowds met 61 refusals, and its longest wait at a bank was 21 s.

## What is still missed

- **Single sessions at 1,500 bytes** still meet the handshake's deadline at 20 Mbit/s or less, which is over 1% of so few. They probably reach the handshake during the search, and then share the link with the other urgent ones.
- **The search overshoots,** to as many as 20 downloads on 5 Mbit/s, of which the last takes 180 s. The first totals are too noisy.
- **A bank's connection can last until its own 30 s.** We didn't trace those. The bank is dialled with the hello, so the waits in the queue and for the notary's first flight probably come on top of the trial.
- **With 64 kB packets, 5 and 20 Mbit/s miss the goodput even at the true rate.** One flow gets only 2.4 Mbit/s through a buffer of one packet, and the fewer we run, the emptier the link. That is the price of losing fewer.
- **Not measured again:** a burst, slow or silent borrowers on real TCP, failover from a frozen notary, and the delay to a new notary's first burst, which we estimate at half a second. Most cases had fewer than three runs.
- Five expected failures in `link_tests.rs` remain, four of them for slow borrowers who pass for a full link.
