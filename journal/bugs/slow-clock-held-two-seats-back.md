# One slow clock held a log of two seats at the start of an outage (partly open)

**Found by** the model that fixed [the same for three seats](slow-clock-held-log-time.md).

**How it showed.** After three hours without power, one of two hosts came back a day slow. Log time went on from where it had stopped.

**Cause.** The log's own time breaks the tie between two clocks, and two seats never get an operator's word, whose clock breaks it otherwise.

**A fix that was undone.** If one of two live clocks was over a minute behind the log, we let the other count. A model that tested the change gave three seats a slow, a fast and a right clock, and restarted the right one. Log time jumped a day ahead. That is the worse mistake, since only the root can set log time back.

**Fix.** The same rule for a log of two seats alone, and only when a replica first has both clocks after it has caught up. If both clocks are wrong then, log time follows the later one. A first try looked before the replica had replayed its batches, compared the clocks with its snapshot's time, and so failed the test.

**What no fix can reach.** The rule can't help if a clock lost just two hours of a three-hour outage. The replicas then see what they would after an outage of one hour, with the other clock two hours fast.

**Tests.** `a_clock_that_is_behind_the_log_does_not_hold_back_the_time_of_two_seats`, the tests in `crates/log/src/replica/clock.rs`, and `known_issue_a_clock_that_lost_part_of_an_outage_holds_back_the_time_of_a_log_of_two_seats`.
