# With one page, the borrower could choose which page had "all" debts

**Found by** a model that tested the clients.

**How it showed.** An author lowered `pages` to 1 and kept `?page={{page}}`. A borrower who owed 90,000 gave page 2, and the cap was valid.

**Cause.** `{{page}}` is numbered only if there may be several pages. Otherwise it is a hole like any other.

**Fix.** A request with a list of all can't have that hole. Numbering it instead would have changed what stored proofs mean. Those still open, and are only genuine.

**Tests.** `the_borrower_cannot_choose_the_only_page_of_a_list_of_all`.

**Cost.** Such a template needs the number written in. A page's number in a hole of another name isn't noticed.
