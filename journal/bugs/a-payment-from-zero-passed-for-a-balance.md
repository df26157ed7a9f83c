# A payment from zero passed for a balance

**Found by** a model that tested new exports against the fixes to tables.

**How it showed.** From a balance of 0.00, a payment of 3,000 with the memo "Balance brought forward" was in no total.

**Cause.** Our first fix let such a line stand twice if its amount was its own balance, as that of any payment from zero is.

**Fix.** Only a line with no amount may stand twice. Checking it against the other balances fails when the next payment leads back to zero.

**Test.** `a_payment_from_a_balance_of_zero_cannot_pass_for_that_balance`.
