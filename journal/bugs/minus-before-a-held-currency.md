# An overdraft proved funds if the author typed the amount without its currency

- **Found by:** a model that tested the fixes to drafts.
- **Showed as:** `Balance: -<b>$9,000.00</b>` was at least 5,000.
- **Cause:** The text outside an amount's element was held only if the typed amount touched the element's edge.
- **Fix:** A currency may stand between.
- **Test:** `a_currency_that_the_author_left_out_hides_no_sign`.
