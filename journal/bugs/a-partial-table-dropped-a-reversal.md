# A partial table dropped a reversal

**Found by** a model that tested exports after public reports about other systems.

**How it showed.** A reversal of 9,000 had its payment's id, and was in no total.

**Cause.** The first row of each id was kept.

**Fix.** A row is dropped only if an earlier page has all of it. Two pages with one id, day and amount in rows that differ refuse the proof.

**Test.** `a_row_counts_once_only_if_another_page_has_all_of_it`.
