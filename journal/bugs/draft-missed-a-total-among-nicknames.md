# A total counted among rows that have only nicknames

- **Found by:** the model that fixed the case with account numbers.
- **Showed as:** Two accounts of 3,000 proved 5,000 through their `Total` row.
- **Cause:** A total was known only by lacking a figure that other rows have. JSON had no such check.
- **Fix:** The draft adds up. It asks about a row that has the sum of all others, or that has the sum of its neighbours under the same words in two samples.
- **Test:** `a_row_that_sums_up_others_is_put_to_the_author`, in CSV, HTML and JSON.
- **Cost:** None. A total that no sample has stays unknown.
