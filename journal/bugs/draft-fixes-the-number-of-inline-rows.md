# With `any`, a draft fixes the number of rows that are links

**Found by** a model that tested templates as their author.

**How it shows.** The rows beside a picked amount are links, custom elements, pairs of `dt` and `dd`, or each a `tbody`. A customer with another number of rows than the author's pages had is refused.

**Cause.** A draft takes only a block or a table's row for a row. Anything else stays in its place.

**Fix.** Version 2 is no longer drafted. [A draft of version 3](../drafting.md) records only the field's own row, and asks the author what that is.

**Test.** `outside_a_table_the_author_chooses_the_row`.
