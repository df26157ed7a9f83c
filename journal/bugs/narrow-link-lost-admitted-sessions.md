# A flood on a narrow link lost the sessions that it had admitted

**Found by** a model that tested floods on real TCP.

**How it showed.** With no stated rate, a notary on 20 Mbit/s lost 140 of 148 sessions, and on 5 Mbit/s all of them. Banks waited until their own limit.

**Cause.** The notary can't tell a full link from slow borrowers until it has started too many, and it couldn't take that back. Later downloads slowed those whose banks were waiting. It also knew nothing for the first quarter of a second, and forgot what it knew whenever the last download ended, so a whole queue could start at once. The fault `full-links` missed all this, because `cluster up` stated a rate of 1,000,000 Mbit/s.

**Fix.** The notary starts with two downloads, and [pauses the younger ones](../link-pauses.md) when the total stops rising. A borrower whose set-up outlasts its trial of the bank hangs up on its bank and dials again later. `cluster up` states no rate, and `full-links` runs once with none and once with one ten times too high.

**Tests.** `a_flood_on_a_narrow_link_meets_the_deadlines_and_keeps_it_full_whatever_rate_is_stated`, `a_flood_on_an_unstated_link_of_five_mbit_meets_the_handshakes_deadline`, which was an expected failure, and `a_set_up_that_outlasts_the_longest_trial_hangs_up_on_its_server_and_goes_on`. The honest twin is `downloads_are_paused_on_a_full_link_and_only_briefly_where_borrowers_are_slow_by_themselves`.
