# One slow clock of two held log time at the start of an outage

**Found by** a model that tested the operator's tools.

**How it showed.** A log of three resumed with two seats after three hours, and one clock was a day behind. Log time stayed three hours old, so a thief's proof was dated before the theft, and outlived the revocation.

**Cause.** The time in the log breaks a tie between two clocks. After an outage that time is old.

**Fix.** A log that resumes without a seat needs the operator's word, whose term is the operator's clock. That clock breaks the first tie, and can't move the time beyond both replicas' clocks.

**Wrong guesses.** Ignoring a clock that reads before the logged time misses a host that boots with the time at which it stopped. Refusing to go on when two clocks differ would let one fast clock halt the log.

**Cost.** A log of two seats resumes with no word, so it has no third clock and [can still be held](slow-clock-held-two-seats-back.md). A word that is signed offline is as old as its description.

**Test.** `one_slow_clock_of_two_does_not_hold_log_time_at_the_start_of_an_outage` in `crates/log/tests/cluster/peers.rs`.
