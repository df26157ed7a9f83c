# A flood's first sessions overfill a narrow link (partly open)

The latest figures are [here](../link-pauses.md).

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

**Fix.** Two parts.

- A crowd is let onto the link over a few seconds: 16 sessions, and then 12 more each second unless the total shows room for more. So the link is seen
  to be full with 30 or 40 sessions on it, and not 100. The first sample leaves the fitted line.
- The verdict needs a line through all remembered samples to agree, and ends when that line clearly shows a total in proportion to the crowd. Before, any one
  pair of 30 noisy samples was evidence.

We chose the constants on four seeds, and compared the last candidates on these eight. Each cell has the longest wait and the least goodput, before and after.

| Mbit/s | 20 | 40 | 60 | 100 | 250 |
|---|---|---|---|---|---|
| Steady | 58 s, 80% → 50 s, 90% | 52, 87 → 24, 94 | 37, 91 → 25, 95 | 31, 94 → 18, 96 | 19, 98 → 14, 98 |
| With bytes in held sockets | Stalls | 91, 52 → 27, 92 | 63, 86 → 27, 94 | 38, 93 → 19, 96 | 22, 97 → 14, 98 |
| Unsteady too | Stalls | 99, 0 → 82, 57 | 99, 7 → 47, 88 | 80, 60 → 25, 92 | 27, 93 → 19, 94 |
| Acknowledged in bunches | Stalls | 99, 0 → 76, 89 | 98, 42 → 45, 92 | 93, 0 → 32, 93 | 92, 30 → 17, 96 |

In 64 runs of weak links that acknowledge in bunches, refusals fell from 3,424 to 721 and evictions from 1,169 to 480. With even acknowledgements there were none, before or after.

**The faster window, again.** With the surer verdict we put it back, and the simulation's floods were better still. A model then tested that with real TCP. In seven heavy floods at 40
and 60 Mbit/s, stalls fell from 4 to 2 and proofs rose from 201 to 376. At 1 and 3 Mbit/s no borrower failed. But of 653 at 0.5 Mbit/s, 51 were unfinished after 200 s, against 5. So it is out again.
Without it, 23 of 162 such borrowers failed or were unfinished, against 34 before the fix, in four runs side by side. The real floods weren't run again.

**Also tried.** A ramp that begins at 8 ended every simulated stall, but held back an ordinary growing crowd. Fitting the second line through logarithms, like the first, stalled
at 40 Mbit/s. The ramp alone left stalls up to 60 Mbit/s.

**Cost.** In bursts of 40 to 100 borrowers at a quiet notary, the longest wait grew by 0.2 to 1.2 s. Among weak links, a newcomer's longest wait went from 6 to 7 s in simulation.

**What remains.** Under 100 Mbit/s, a flood's first sessions can still pass the 25 s, and at 40 or less the link can stall. On a real link, one fast session can wipe the ramp's evidence.
`bandwidth_mbit` avoids both.

**Tests.** `a_floods_first_sessions_do_not_overfill_a_link_of_100_mbit`, `a_flood_does_not_stall_an_unsteady_link_of_60_mbit` and
`a_noisy_total_shows_a_full_link_only_if_it_does_not_follow_the_crowd`. Expected to fail: `known_issue_a_floods_first_sessions_overfill_a_narrow_link`, which is all that is left
since [the queue](../queue.md) replaced those experiments and their tests.
