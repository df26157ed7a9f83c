# A total that no sample had passed for an account (partly open)

- **Found by:** the model that taught the draft to find totals.
- **Showed as:** Two accounts of 4,500 proved 5,000, at a bank that shows a total only under several accounts.
- **Cause:** The total has an account's markup, and its label stands in a cell that the author freed.
- **Fix:** A `tfoot` that no sample has now counts as a title, so no row in it can be taken.
- **Test:** `a_total_in_a_foot_that_no_sample_has_does_not_count`.
- **Cost:** A new `tfoot` before the rows refuses them.
- **No fix:** Among the other rows, `<tr><td>Total<td>$9,000.00` gives the very bytes of a page whose third account is called "Total". The claim is true of one page and false of the other, so no template can be right about both. If rows have a kind or a number, the author can hold that. We don't do so unasked, since two samples don't show which forms a number takes. Test: `known_issue_a_total_that_no_sample_has_passes_for_an_account`.
