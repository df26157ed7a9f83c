# A heading of JSON that had an amount wasn't doubted

**Found by** a model that tested drafts.

**How it showed.** A flat list had the items "Deposits" and "Loans", each with an amount and `"header": true`. The author held `header`, and a loan counted as savings.

**Cause.** The doubt knew a heading by its lack of an amount, and only on first pages.

**Fix.** The interpreter reads each item of each page by itself. Every item that doesn't count is doubted, unless the samples show it to be a row. Such an item has an amount, a number that no other has, and besides its held texts only words that counted rows have too. A group with rows of its own is no heading either, and a limit already shows each amount that it skips.

**Wrong guesses.** We first spared all items after the last row that counts. But no sample need have a loan under its "Loans", so only one with a row's keys and an amount other than zero is spared. And we took any held value for a row's own kind, which missed a title that is `null` in all but the first row under it.

**Rejected on paper.** Doubting every such item would add a question to nearly every draft. Knowing a heading by a title that several customers share misses one that a single sample has.

**Cost.** A list whose other rows have nicknames or memos needs `--free NAME.headings`, as the guide's income does.

**Tests.** `whatever_a_proof_passes_over_is_doubted_unless_it_is_known_to_be_a_row`, `a_title_that_only_the_first_row_under_it_has_is_doubted` and `a_heading_among_the_rows_of_json_is_doubted`.

**What remains.** A heading that differs from a row in nothing but a text which the author freed counts as a row itself, and isn't doubted.
