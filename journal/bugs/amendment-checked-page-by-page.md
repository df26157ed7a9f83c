# An amendment was checked page by page

- **Found by:** a model that tested the clients.
- **Showed as:** `template amend` signed away `"reversed": true` if the marked rows had a page to themselves.
- **Cause:** Marked and plain rows were compared within each page.
- **Fix:** They are compared over all of a request's pages.
- **Test:** `an_amendment_is_checked_against_all_pages_together`.
- **Cost:** None.
