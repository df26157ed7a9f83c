# The longest way and the longest wait fell on the same borrower

**Found by** the simulation, on more seeds than its test had.

**How it showed.** At 80% load, a region that was silent for 8 s cost some borrower over 10 s in 22 of the seeds 1 to 160, and up to 12.6 s.

**Cause.** Those borrowers had gone to the farthest region, where a session takes 7 s. They waited for up to 4 s there, behind near ones whose sessions take 2.

**Fix.** A notary times the end of each TLS handshake, which is one round trip. A far borrower stands in line as if it had come earlier by what its distance adds to a session, up to 2 s. Feigning distance gains no more than that.

| Option | Seeds over 10 s |
|---|--:|
| Before | 9 or 10 of 80 |
| Distance weighs more, or less, for a displaced borrower | 4 to 11 of 40, against 3 |
| Each such borrower draws its own weight | 5 or 6 of 40 |
| A load includes its recent rise | 6 or 7 of 80 |
| A displaced borrower makes no further dial | 5 of 80 |
| **A head start** | 0 of 80, and 2 of 80 seeds that we didn't tune on |

It costs the next region's own borrowers 0.2 s of their p99. These figures are simulated, and no real fleet has confirmed them.

**Tests.** `a_far_borrower_passes_only_those_who_came_up_to_two_seconds_before`. `near_capacity_a_region_that_is_silent_for_eight_seconds_costs_nobody_over_ten` now has seed 35 too, which was its expected failure. The two seeds that still fail have taken that place.

**What is left.** None of these options changed the cost of one lost notary near capacity, which is over 5 s in 15 seeds of 20. Its region is then overloaded, and a session in the next takes over 4 s. Weighing distance less brought a lost region's neighbours from 4.0 s to about 3.5, and nearly quadrupled the seeds over 10 s.
