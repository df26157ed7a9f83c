# The oldest row's sign went unconfirmed

**Found by** a model that tested new exports against the fixes to tables.

**How it showed.** A fee of -500 on the oldest row was money in.

**Cause.** Our first fix let a running balance confirm any debit below zero, but no balance stands before the oldest row.

**Fix.** Such a row must follow from another row's balance.

**Test.** `only_a_balance_before_it_confirms_a_refund_among_the_debits`.
