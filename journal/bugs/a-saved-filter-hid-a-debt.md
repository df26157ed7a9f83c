# A saved filter hid a debt from a list and its count

**Found by** a model that tested drafts.

**How it showed.** A drafted limit of 1,000 was valid for a borrower who owed 90,042. The bank kept her filter with her login, and counted only the rows that passed it.

**Cause.** A draft asked about saved filters only for a table.

**Fix.** It asks `LIST.filtered` for a hidden list that ends by a count too, and writes no template without the answer.

**Test.** `a_count_ends_a_limits_list_only_if_the_bank_keeps_no_filter`.

**What remained.** A filter shortens a list with any other end as well. [A draft now asks there too](an-unchecked-list-was-whole.md).
