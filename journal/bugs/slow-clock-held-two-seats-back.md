# One slow clock held a log of two seats at the start of an outage (open)

**Found by** the model that fixed [the same for three seats](slow-clock-held-log-time.md).

**How it showed.** After three hours without power, one of two hosts came back a day slow. Log time went on from where it had stopped.

**Cause.** The log's own time breaks the tie between two clocks, and two seats never get an operator's word, whose clock breaks it otherwise.

**A fix that was undone.** If one of two live clocks was over a minute behind the log, we let the other count. A model that tested the change gave three seats a slow, a fast and a right clock, and restarted the right one. Log time jumped a day ahead. That is the worse mistake, since only the root can set log time back.

**Left to try.** The same rule for a log of two seats alone, and only at its start. It can't help if a clock lost just two hours of a three-hour outage. The replicas then see what they would after an outage of one hour, with the other clock two hours fast.

**Tests.** `known_issue_one_slow_clock_holds_back_the_time_of_a_log_of_two_seats` and `known_issue_a_clock_that_lost_part_of_an_outage_holds_back_the_time_of_a_log_of_two_seats`.
