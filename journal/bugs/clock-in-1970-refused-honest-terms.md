# After a mended jump of the clocks, one clock in 1970 halted the log

**Found by** a model that tested the log under random faults.

**How it showed.** Most replicas had once started with clocks 13 years ahead. After a later power cut one started in 1970, and the log waited for that seat.

**Cause.** A recovery raises the term to the clocks' time, and terms never fall. A replica refuses terms far beyond its own clock, so that a stolen key can't use them up.

**Fix.** For that limit, a clock counts as no earlier than 2026. That admits every term which clocks can give.

**Cost.** None.

**Test.** `every_clock_accepts_the_term_that_any_wrong_one_gave`.
