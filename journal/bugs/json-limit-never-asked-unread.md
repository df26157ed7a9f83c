# A limit in JSON never asked about other debts

- **Found by:** a model that tested the clients.
- **Showed as:** 50,000 under `cards` passed a limit on `loans`, though both samples had both lists.
- **Cause:** Only the drafts of markup and CSV looked for unread amounts.
- **Fix:** The draft asks (`debt.unread`) about each value outside the limits' rows that has the amount's key or spelling.
- **Test:** `amounts_that_a_limit_leaves_out_are_put_to_the_author`.
- **Cost:** One more answer if the page has deposits too.
