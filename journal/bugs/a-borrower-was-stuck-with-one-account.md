# A borrower was stuck with one account

**Found by** a model that tested the screens in a browser.

**How it showed.** If the first account's documents failed, no other was offered. A chosen account stayed chosen after it had failed, and was only a position, so a new account could take its place. A row that failed a constant was reported as too little money.

**Cause.** Accounts were offered only in a review. Where an error named no field, the flow guessed the only tested one.

**Fix.** Such a trouble offers the next account, and forgets the pick. The flow follows a chosen account by its id, and a review of any other has a warning. The guess is gone, and the screen has the error's own condition.

**Cost.** A failed proof doesn't tell the flow the accounts, so it tries them by their places. The button shows for a borrower with one account too, and the first press may fetch the failed account again.

**Tests.** `crates/cli/tests/prove/flow/accounts.rs`, and `a_chosen_account_is_followed_when_another_appears_and_is_dropped_when_it_fails`.
