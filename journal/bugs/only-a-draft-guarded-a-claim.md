# Only a draft guarded a claim against skips and moved money

**Found by** models that reviewed the known issues.

| How it showed | The template now needs | Or the reason is |
|---|---|---|
| A limit was valid beside a `{skip}` that held a mortgage | `{skip but digits}`, or `no_skipped_debts` | `partial` |
| Balances on two pages were valid, though the money had been moved between them | One page, a date in each row, or `allow_moved_funds` | `window` |

**Cause.** A draft asked about both and kept the answer to itself, so a verifier couldn't tell a template that was written by hand.

**Fix.** The verifier, `template check` and `template try` refuse each, unless the template has its author's word. A draft asks, and writes that word. It takes the rule for moved money from the template's own function.

**Cost.** Such templates of 0.6.0 give only genuine proofs until they have the key, and 0.6.0 can't read one that has it.

**Tests.** `a_limit_beside_a_part_that_is_skipped_needs_its_authors_word` and `amounts_without_a_date_count_over_several_fetches_only_if_their_author_allows_it`.

**A filter that the bank's count follows** is fixed only in drafts. They ask `table.filtered`, and make the table partial unless the author has ruled a filter out: `a_count_alone_makes_a_table_whole_only_if_the_bank_keeps_no_filter`. We had the verifier require a key for that too, and undid it. The guide of 0.6.0 drafts such a table, and its stored capture then gave no proof. [A later fix](an-unchecked-list-was-whole.md) requires one of a table that has no balance.

**What remains.** A false word gives the old verdict, since the pages have the bytes of honest ones. A balance with a date in its row passes for a payment.
