# A list was whole though nobody had checked its end

**Found by** models that reviewed the known issues.

**How it showed.** A limit was valid for a list that the bank had cut or filtered, under a template that was written by hand or by 0.6.0. So was a table by its count. A draft asked about filters only beside a count.

**Cause.** A draft's checks of a list's end left no trace in the template, so a verifier couldn't tell whether they had run.

**Fix.** A draft asks about filters for every list of `all`, and then writes `no_missing_rows`. The verifier, `template check` and `template try` require that key of a limit and of a whole table, in one function. A table with any balance is spared, since its own sums show most gaps. The key counts only in the lender's copy, so adding it keeps stored proofs valid.

We compared the two verifiers of a whole list:

| Check | Was only for | Now |
|---|---|---|
| The cursor is no position | Tables | A limit's cursor needs over three bytes. Its length is all that a verifier learns |
| No other list has such rows | Tables | `no_missing_rows` says that of a limit |
| The last page's flag says that it is the last | Hidden lists | A table that is whole by its count heeds `{has_more}` too |
| Every page has the same count | Tables | Unchanged. It needs new readers, and a hidden list's pages are chained by cursors, so no row can shift between them |

**Cost.** Each limit of version 4, and each whole table without a balance, gives only genuine proofs until its lender adds the key. We had [rejected such a key](../wrong-answers-left-open.md) as a repetition of `fewer_than`. But nobody had been asked about filters, and the changelog already says that these templates can't be relied on.

**Tests.** `a_limit_is_drafted_only_if_the_bank_keeps_no_filter_whatever_ends_its_list`, `a_limit_that_was_written_without_a_draft_needs_its_authors_word_on_its_end`, `a_count_makes_a_table_whole_only_with_its_authors_word_or_a_balance`, `a_limit_goes_on_to_no_page_by_a_cursor_that_can_only_be_a_position` and `a_count_ends_no_table_whose_flag_says_that_it_goes_on`.

**What remains.** A false word gives the old verdict. A running balance shows no cut at a list's ends: `known_issue_a_running_balance_misses_a_filter_that_hides_only_the_end_of_a_list`. Requiring the key there too would refuse the stored proofs of the guide's table.
