# A draft missed the keys of later pages' rows

- **Found by:** a model that tested the clients.
- **Showed as:** A drafted total gave its own samples the verdict `changed`.
- **Cause:** Without its bounds, the trial picked one row of the first page.
- **Fix:** The draft asks about the new keys of every row that could be picked, on any page.
- **Test:** `a_draft_frees_a_key_that_only_the_rows_of_later_pages_have`.
- **Cost:** None.
