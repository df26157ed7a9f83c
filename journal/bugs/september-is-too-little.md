# September's pay didn't count

**Found by** a model that read the code against outside formats.

**How it showed.** A borrower with pay on `24 Sept 2026` was told that she earned too little.

**Cause.** Short months had three letters, and an unreadable row was left out like an old one.

**Fix.** `June`, `July` and `Sept` are read. A shortfall beside a row with an unreadable number is told as a mismatch at that place. It has no report, since one would tell that the test failed.

**Test.** `a_short_month_may_have_four_letters` and `a_total_is_too_little_only_if_every_row_could_be_read`.

**Cost.** None.
