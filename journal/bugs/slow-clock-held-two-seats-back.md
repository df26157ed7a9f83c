# One slow clock held a log of two seats at the start of an outage

**Found by** the model that fixed [the same for three seats](slow-clock-held-log-time.md).

**How it showed.** After three hours without power, one of two hosts came back a day slow. Log time went on from where it had stopped.

**Cause.** The log's own time breaks the tie between two clocks, and two seats never get an operator's word, whose clock breaks it otherwise.

**Fix.** If one of two clocks is more than a minute behind the log and the other is ahead of it, the other counts. That covers a host whose clock starts again in 1970.

**What is left.** A clock that lost two hours of a three-hour outage is ahead of the log. The replicas then see just what they would after an outage of one hour, with the other clock two hours fast. Following a fast clock is the worse mistake, since only the root can set log time back. So this has no fix.

**Cost.** If log time is already over a minute ahead, and one of two live clocks is still further ahead, log time follows that one.

**Tests.** `a_clock_from_before_the_outage_does_not_hold_back_the_time_of_a_log_of_two_seats`. `known_issue_a_clock_that_lost_part_of_an_outage_holds_back_the_time_of_a_log_of_two_seats` shows what is left.
