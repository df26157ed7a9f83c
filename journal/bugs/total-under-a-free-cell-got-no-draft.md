# A limit on a table with a total got no draft

- **Found by:** a model that tested the clients.
- **Showed as:** The draft advised `--free debt.total`, and then said that the total must differ from the row.
- **Cause:** The row's first cell was free to have any inline tags, and rows aren't compared past those.
- **Fix:** Such a row keeps the samples' tags, as it does if the author types the rows to skip.
- **Test:** `a_total_whose_label_stands_under_a_free_cell_can_be_skipped`.
- **Cost:** At such a bank, a debt with a badge refuses its page.
