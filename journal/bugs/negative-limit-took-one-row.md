# A limit on debts below zero took one row

- **Found by:** a model that tested the clients.
- **Showed as:** Under `at_least=-1000` a borrower who owed 50,000 picked their small loan. `sum_at_least=-1000` refused two loans that were due on one day.
- **Cause:** The draft ignored the sign of `at_least`, and a minus before an input. Shapes demanded `distinct` of every least total.
- **Fix:** A negative lower bound is a limit, and takes all rows. So is 0, if the author points at a negative amount. It needs no `distinct`, like its mirror above zero.
- **Test:** `a_limit_on_debts_below_zero_takes_every_row_and_needs_no_id`.
- **Cost:** "One account is overdrawn by at most 1,000" must be written by hand.
