# A table's days were UTC's

**Found by** a model that tested exports after public reports about other systems.

**How it showed.** At UTC+4 every row was a day early. At UTC+10 a morning's coffee was outside the period.

**Cause.** `dates` had no zone.

**Fix.** `utc_offset`, for which the draft asks whenever a time is in UTC or names no zone. A time with another offset keeps its day, since converting it to a fixed offset would move midnight in summer.

**Test.** `a_time_in_utc_needs_the_banks_zone`.
