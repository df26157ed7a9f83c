# A flood's first sessions overfill a narrow link (partly open)

**Found by** the simulation of a notary's link.

**How it shows.** A notary with eight threads, a link of 60 Mbit/s and no `bandwidth_mbit` met a sudden flood. It admitted some 80
sessions before it had seen that the link was full, and the last of them needed over 35 s. The handshake's deadline ends those at 25 s.
With bytes left in held sessions' sockets it was far worse: at 20 Mbit/s, hardly a session ended in 100 s.

**Cause.** Until the link is seen to be full, each thread is trusted with 50 MB. Less trust refuses borrowers at a fast notary that has
just started, as [spare-room.md](../spare-room.md) found. But the damage came after that:

- The window shrank by a fifth a second, so from 100 sessions it needed 15 s. By then most had met their banks, and those aren't evicted.
- One noisy sample undid all of it. The window grew from the number of *running* sessions, which counts held ones while their sockets
  empty, so it jumped from 28 to 85, and did so every ten seconds.
- A crowd's first total is too low, since much of it is unacknowledged. That looked like a total that rises with the crowd, for six samples.

**A fix that we undid.** A full link's window shrank in one step to where each session would get 10 Mbit/s, and grew only from its own size.
The first sample left the fitted line, and held sessions could be evicted at once, where they wait 3 s. In simulation, steady links of 20 to 250 Mbit/s then
stayed under 25 s, and unsteady ones kept over 80% of their goodput.

But it trusted the verdict that the link is full, and that is sometimes wrong. A model that tested it with real TCP on weak links, on a very busy
machine, saw 60 of 839 borrowers fail and 635 evictions, against none and 6 without it. A dozen weak links give only ten acknowledgements a second, so
their total is noisy. The window then fell to three, the evicted asked again, and the verdict never ended. That is plain use, so it is the worse bug.

**What else was tried.** Larger steps before the link is known to be full delay borrowers when it isn't. Bounding the growth alone left 47 s at
60 Mbit/s, and halving the window 30 s. Counting only totals over 33 Mbit/s as evidence kept five runs on weak links clear, but so were the controls,
and it missed a slowed link in one run of two.

**Fix.** Three parts.

- A crowd is let onto the link over a few seconds: 16 sessions, and then 12 more each second unless the total shows room for more. So the link is seen
  to be full with 30 or 40 sessions on it, and not 100.
- The verdict needs a line through all remembered samples to agree, and ends when that line clearly shows a total in proportion to the crowd. Before, any one
  pair of 30 noisy samples was evidence.
- With that, the faster window is back. Held sessions still wait 3 s before they can be evicted.

We chose the constants on four seeds. These are the worst of eight others, before and after: the longest wait, and the goodput.

| Mbit/s | 20 | 40 | 60 | 100 | 250 |
|---|---|---|---|---|---|
| Steady | 58 s, 80% → 23 s, 87% | 52, 87 → 25, 94 | 37, 91 → 17, 95 | 31, 94 → 15, 97 | 19, 98 → 12, 98 |
| With bytes in held sockets | 99, 0 → 99, 7 | 91, 52 → 26, 92 | 63, 86 → 16, 92 | 38, 93 → 15, 95 | 22, 97 → 13, 98 |
| Unsteady too | 97, 0 → 97, 80 | 99, 0 → 21, 87 | 99, 7 → 25, 87 | 80, 60 → 21, 92 | 27, 93 → 14, 95 |
| Acknowledged in bunches | 94, 0 → 99, 57 | 99, 0 → 65, 87 | 98, 42 → 39, 92 | 93, 0 → 25, 93 | 92, 30 → 16, 96 |

In 64 runs of weak links that acknowledge in bunches, refusals fell from 3,424 to 716 and evictions from 1,169 to 521. With even acknowledgements there were none, before or after.

**Also tried.** A ramp that begins at 8 ended every stall, but held back an ordinary growing crowd. Fitting the second line through logarithms, like the first, stalled
at 40 Mbit/s. The ramp alone left stalls up to 60 Mbit/s.

**Cost.** A burst of over 16 borrowers at a notary that has been quiet waits a second or two longer. Among weak links, a newcomer's longest wait went from 6 to 7 s,
and to 13 s where they acknowledge in bunches.

**What remains.** At 60 Mbit/s and under, a flood's first sessions can still pass the 25 s. At 20 Mbit/s the link can stall: the sockets of 16 held sessions alone take
seconds to empty. `bandwidth_mbit` avoids both.

**Tests.** `a_floods_first_sessions_do_not_overfill_a_narrow_link`, `a_flood_does_not_stall_an_unsteady_link_of_40_mbit` and
`a_noisy_total_shows_a_full_link_only_if_it_does_not_follow_the_crowd`, each seen to fail before. Expected to fail: `known_issue_a_flood_stalls_a_narrow_link_that_is_unsteady`.
