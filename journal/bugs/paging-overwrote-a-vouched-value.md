# A list's ids or cursors overwrote a value that the borrower had posted

- **Found by** a model that reviewed the code, with a mock bank.
- **Showed as:** The borrower posted `{"op":"viewStatement"}`, and the bank then got `{"op":"payAll"}`. The template had the hole of `pages.each`, or a cursor's, at `op`.
- **Cause:** The rules for sending judged that hole by the value that was seen. Each page then set it anew, unchecked.
- **Fix:** `check_sending` judges the values without those holes. Allowing `each` only for a GET would have left the cursor.
- **Test:** `a_posted_value_doesnt_vouch_for_a_hole_that_a_list_will_overwrite`.
