# A draft's new check trusted another customer's first row, and missed badges

**Found by** a model that generated banks' layouts. If a second sample began with closed accounts, the question showed only
its active ones, or wasn't asked. A `Closed` badge in a free cell was never shown. Either way a closed account proved funds.
It also found that a limit in markup never asked which words to skip, and that no answer could skip a total.

**Cause.** [The last step](../a-draft-checks-its-result.md) compared each customer's rows only with one another, and only by
what stands around them.

**Fix.** The two nearest labels are compared with the author's, and a row with further tags is asked about. A table's total
is offered for skipping, and `skip_rows` takes any other row.

**A wrong guess.** We took a list's first row for a group's heading whenever its class was unlike those of the rows that
could be picked. The test bank shuffles its accounts, so an honest draft then met a question in 6 runs of 16. A row that a
held text excludes no longer counts as a heading.

**Tests.** `another_customers_first_section_is_compared_with_the_authors`, `a_samples_badge_in_a_free_cell_is_put_to_the_author`
and `a_limit_skips_the_words_and_rows_that_its_author_names` in `crates/draft/tests/drafts/picks.rs`.
`a_table_takes_other_customers_and_any_change_outside_its_rows` in `markup.rs` fails under the wrong guess.
