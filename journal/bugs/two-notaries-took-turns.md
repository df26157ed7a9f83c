# Two notaries that took turns kept a borrower

**Found by** a model that reviewed the choice of notaries.

**How it showed.** Two that refused in turn, and called all others full, kept a borrower for 16 refusals. With long hints it gave up first.

**Cause.** The borrower turned to its own list only after 16 refusals, whoever they came from and however long they took.

**Fix.** It also does so after two refusals by notaries that had refused before, by name, and once half of its patience is gone. Simulated floods have the same goodput and refusals as before.

**Tests.** `two_notaries_that_take_turns_keep_a_borrower_for_two_refusals_each` and `two_notaries_hints_of_any_length_make_no_borrower_give_up`.

**What is left.** The borrower still waits out one long hint on which two agree: `known_issue_two_notaries_that_agree_on_a_long_hint_delay_a_borrower`. Asking a third first would cost a real flood one more handshake for each refused borrower.
