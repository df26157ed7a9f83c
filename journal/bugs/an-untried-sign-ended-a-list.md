# A sign that was never tried ended a list

**Found by** a model that tested drafts of JSON, and a model that tested cut responses and whole lists.

**How it showed.** A count of one page, a page size that the author overstated, a cursor that was a page's number, an id that was a position and a day that the bank ignored each gave a false "whole". So did a borrower's own page size.

**Cause.** Each rested on the author's word.

**Fix.** The draft holds each sign to its samples, and fetches two shorter periods. A table needs a count or both balances. [The decision](../signs-of-an-end.md) has the cost.

**Test.** Those in `crates/draft/tests/tables/ends.rs`, `no_table_is_whole_for_a_day_that_the_bank_ignores`, `a_table_with_neither_a_count_nor_balances_opens_but_is_not_whole`.
