# A table's signs and unit were guessed

**Found by** a model that tested exports after public reports about other systems.

**How it showed.** With a Debit column below zero, 900 in and 4,700 out became 5,600 in, "proved whole". A card's purchases were income, and cents were 100 times too large.

**Cause.** Nothing compared the author's roles with a payment whose true value was known, and the reader took any sign.

**Fix.** The author points at a payment out and one in. The draft reads the samples under every sign, unit and sense of the balance, and needs exactly one to fit. The verifier refuses money out with another sign than is declared.

**Test.** `a_report_has_the_ledgers_true_payments_however_the_bank_writes_them`, `money_out_must_keep_the_sign_that_the_samples_have`.
