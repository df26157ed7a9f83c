# A limit covered only the card that the borrower picked

**Found by** a model that tested the clients.

**How it showed.** One page listed cards, and `/cards/{{card}}` listed a card's debts. "At most 1,000, in all rows" was valid for a borrower who owed 50,000 on a second card.

**Cause.** Every list around a list of all must take all, but that rule saw only one request.

**Fix.** A request with a limit on a list of all can't send a hole that a picked row fills, unless that is the link. Stored proofs of such a template are only genuine. At first we refused every list of all there, which a tester found to stop true claims of income.

**Test.** `the_borrower_cannot_pick_the_row_whose_page_has_a_list_of_all`.

**Cost.** Such a bank needs a page with all debts, or a shape that allows exactly one card.
