# One slow clock halted an honest log

**Found by** a model that tested [the fix for two declarations](declaration-excused-a-later-rollback.md), which had caused it. It was never released.

**How it showed.** An archive held a history that a later declaration had given up. One follower's clock ran ten minutes slow for five seconds, and every replica stopped for good.

**Cause.** A declaration that is dated in the future excuses no checkpoint by its date, and each replica judged that by its own clock. The slow one raised the alarm, and the others took it over.

**Fix.** A declaration lies in the future only if a quorum's clocks say so. A replica that knows too few clocks waits.

**Test.** The last lines of `an_archiver_stops_a_rollback_that_undoes_a_later_declaration_but_none_that_a_later_one_follows`, which failed without the fix.
