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
