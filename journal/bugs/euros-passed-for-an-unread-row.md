# A borrower who fell short was told that a row couldn't be read

**Found by** `too_low_a_balance_fails_only_after_the_same_traffic`, which began to fail now and then once "too little" needed every row to be readable.

**Cause.** The test bank shuffles its keys. If an account's balance in euros came before its currency, the row's first fault was the amount's spelling, and not the currency that the template holds.

**Fix.** In JSON, a field that can't be read is a row's fault only if the rest of the row fits. Markup still reports a row's first fault.

**Test.** `a_row_in_another_currency_is_no_unread_row_in_any_order_of_its_keys` in `crates/shape/tests/shapes/meaning.rs`.
