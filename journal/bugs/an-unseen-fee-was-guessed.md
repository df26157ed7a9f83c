# A fee that no sample had paid was guessed

**Found by** a model that tested tables.

**How it showed.** A column of fees was 0.00 in every sample. As a second amount it got the first sign that fitted, so a later fee counted as money in. Freed, it was in no total.

**Cause.** Every meaning fits a column of zeros.

**Fix.** Unless balances check the rows, such a column can have no role and can't be freed. It is held to its zero, so a row with a fee gives no proof. If it also has blanks, the draft asks for a customer who has paid one.

**Test.** `a_fee_that_was_zero_in_every_sample_is_in_no_false_total`.

**What remains.** A column that is blank in every sample may be a cheque's number as well, so its author can still free it by name.
