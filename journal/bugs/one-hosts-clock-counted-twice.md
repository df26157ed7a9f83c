# One wrong clock moved log time, if a seat was declared gone on its host

**Found by** a model that tested the newest changes to the operator's tools.

**How it showed.** Two replicas of three returned from an outage, and `log declare-gone` ran on the host whose clock was a day fast. Log time jumped a day. With that clock a day slow, log time stayed over an hour behind.

**Cause.** [The word's time breaks the tie between two clocks](slow-clock-held-log-time.md), and here it was one of those two.

**Fix.** With an even number of replicas, the command refuses while its clock is over a minute from the time that theirs give. The operator mends the wrong clock, or vouches for this one with `--clock-is-right`.

**Wrong guesses, and what was rejected.** No rule on the readings can decide: a fast host that dates the word looks just like a right one beside a slow host. We expected the check to catch a host that is a day slow too, and its test failed. Most likely a replica that waits knows only the time of its snapshot, so the slow clock is the median. That half is still open.

**Cost.** An operator with a right clock is asked too, if one replica's is slow. A slow host often agrees with the replicas' median, and still holds log time back until it is mended. A term that has leapt, because earlier clocks were ahead, is still read as a time.

**Test.** `a_word_from_the_host_with_the_fast_clock_is_disputed`, and `known_issue_a_word_from_the_host_with_the_slow_clock_is_not_disputed`.
