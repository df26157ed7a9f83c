# A bank that refuses a mode by hanging up was asked again and again

**Found by** a model that tested [the fix for banks that limit connections](own-sessions-shut-each-other-out.md).

**How it showed.** Such a bank got 12 to 15 hellos that it refused, and the borrower waited for seconds more.

**Cause.** Each hang-up was taken for a limit on connections. The survey's own answered inquiry also passed for a connection that the bank might still be counting, which added pauses of 0.5 and 2 s.

**Fix.** A second survey repeats a later inquiry only if that met another connection, or the bank has refused an earlier one in words. One that only checks a crowded first inquiry ends if that is dropped again. A session or a rehearsal skips the long pauses if the bank is known to take another suite, and a rehearsal also while the survey is unsettled.

**What remains.** At 60 ms of delay such a bank now gets 6 to 9 refused hellos, and a proof took 2.8 to 3.7 s. One at a bank that sends alerts took 2.2 s. Each is a single run on a busy machine. Before the limits were handled it got as few as 3. A first hang-up looks just like a limit, so it is still checked.

**Tests.** `a_second_survey_repeats_only_its_first_hello_at_a_bank_that_refuses_by_hanging_up`, and `a_hang_up_at_a_bank_that_has_answered_is_waited_out_unless_its_terms_are_in_doubt`. No test counts the hellos of a whole proof, since that depends on races.
