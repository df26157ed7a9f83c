# One account's currency or number was valid with another's balance

**Found by** a model that tested camt.053 statements. If each sample had one account, `--free rest` accepted with a warning that the two fields share no row.

**Cause.** Units pick their rows apart, and no shape could tie them.

**Fix.** A word before the amount becomes one of the amount's `labels`. Any other such field gets `once`, which refuses a page with a second account. If neither is possible, the author must accept it by name. We first asked in every case, which stopped plain drafts of one account. A customer with two accounts is refused under `once`.

**Tests.** `a_word_before_the_amount_is_that_accounts_though_no_sample_has_two` and the test after it in `crates/draft/tests/drafts/unseen.rs`.
