# A rate after a sum makes its row a title (open)

- **Found by:** a model that tested the fixes to drafts.
- **Showed as:** An earlier account with `$300.00 (1.5% APY)` refuses the rows after it. By `template try`, so do a bare `$0`, `colspan=1`, an empty `span`, and a higher heading in a dialog or an aside.
- **Cause:** A lead now counts more things as titles, and a `%` discards all of a text's digits.
- **Fix:** None. Undoing the change would let loans count again, which is worse.
- **Test:** `known_issue_a_rate_after_an_earlier_sum_makes_its_row_a_title`, for the rate only.
