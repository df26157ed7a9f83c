# A table summed rows that moved no money

**Found by** a model that tested exports after public reports about other systems.

**How it showed.** A reverted top-up of 9,000, a balance brought forward and a total all counted as payments.

**Cause.** Every row was a payment, and the draft advised freeing the column that said otherwise.

**Fix.** The role `{status}` and the key `no_payments`. A memo is a payer's text, so a line that is known by its words must be there exactly once, unless it has no amount. Dropping every row with those words would have let a borrower hide a payment.

**Test.** `a_status_is_sorted_word_by_word`, `a_total_counts_for_nothing_and_no_memo_can_pass_for_it`.
