# A drafted limit covered one picked card

- **Found by:** a model that tested the clients.
- **Showed as:** A limit on `/cards/{{card}}` was valid for a borrower who owed 50,000 on a second card.
- **Cause:** The draft knew of outer lists only within one page.
- **Fix:** It follows picked ids from request to request, and refuses a limit whose request sends one.
- **Test:** `a_limit_on_one_picked_account_is_refused`.
- **Cost:** None.
