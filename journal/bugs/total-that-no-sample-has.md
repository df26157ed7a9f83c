# A total that no sample had passed for an account (partly open)

- **Found by:** the model that taught the draft to find totals.
- **Showed as:** Two accounts of 4,500 proved 5,000, at a bank that shows a total only under several accounts.
- **Cause:** The total has an account's markup, and its label stands in a cell that the author freed.
- **Fix:** A `tfoot` that no sample has now counts as a title, so no row in it can be taken.
- **Test:** `a_total_in_a_foot_that_no_sample_has_does_not_count`.
- **Cost:** A new `tfoot` before the rows refuses them.
- **No fix:** Among the other rows, `<tr><td>Total<td>$9,000.00` gives the very bytes of a page whose third account is called "Total". The claim is true of one page and false of the other, so no template can be right about both. If rows have a kind or a number, the author can hold that. We don't do so unasked, since two samples don't show which forms a number takes.
- **A second attempt:** Where an outline bars some words from rows that have nothing else beside their amount, a prover now passes over any row that is the sum of two or more just before or after it. That ends the wrong answer in plain use, and refuses a borrower there whose only sufficient account is such a sum by chance. Test: `a_prover_picks_no_row_that_adds_up_its_neighbours_whatever_its_words`.
- **Still open:** The readers pass over the rows that aren't picked, so a changed prover can still take the total. Reading every row's amount needs a new format. Test: `known_issue_a_changed_prover_can_pick_a_total_in_words_that_the_author_did_not_name`.
