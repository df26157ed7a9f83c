# The gate took a weak link for a fast one

**Found by** a test of the project's, which failed in one of five runs on a loaded machine.

**How it showed.** At 4 Mbit/s, a template's five POSTs left at 10.9, 19.6, 28.4, 37.1 and 43.7 s. The first should have waited until the later sessions were nearly set up.

**Cause.** A timer measured the link every 250 ms, and the gate went by the last measurement. A trace showed that to be up to 2 s old. In a busy process a whole set-up can come before the timer's first turn. With no measurement the forecast was zero, and the first decision is final. The wait that ends after 10 s without bytes, which was the other suspect, played no part.

**Fix.** The gate measures as it decides. Reading the code showed three more ways to the same fault, which are closed too:

- Under 0.5 Mbit/s, each look brought too few bytes to count, so the link seemed idle and again had no rate.
- A pause of the borrower's process counted as 10 s without bytes.
- A session that was set up and then lost still counted as set up, until its successor was admitted. This one has no test.

**Not taken.** Always setting every session up before the first POST needs no rate. But it holds a place at a notary for each page on fast links too, and at a fleet with too few places it still needs a wait that ends.

**Tests.** `a_weak_link_is_seen_though_no_timer_has_fired_since_the_start` holds the timers back, and without the fix its POSTs leave at 15.5, 19.7, 28.4, 37.1 s and so on. `the_slowest_link_is_not_taken_for_an_idle_one_nor_a_pause_for_a_stall` has the next two.
