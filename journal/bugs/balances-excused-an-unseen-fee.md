# Balances that checked nothing excused an unseen fee

**Found by** a model that tested [the earlier fix](an-unseen-fee-was-guessed.md).

**How it showed.** `money_out` lacked a fee, or had it twice, if the table was partial or the fee was on its oldest row. So it did if the samples had "n/a" among their zeros.

**Cause.** The rule spared any table with a balance. But a partial table's opening and closing balances check no row, and a running balance doesn't check the oldest. And one word kept a column from counting as zeros.

**Fix.** No table is spared, and a column counts as zeros if it has no other number.

**Test.** `neither_a_running_balance_nor_a_word_lets_an_unseen_fee_be_guessed`.
