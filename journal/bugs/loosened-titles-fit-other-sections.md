# Drafted titles fitted other sections

**Found by** a model that tested [the fix for what no sample has](../drafts-hold-the-unseen.md). That fix made `Account S01`
and `Account L01` one section of CSV, and let an exception for `Savings 0.50%` hide `Savings Secured Loan 4.25%` from a
limit. It also missed an outer heading, a new subheading and XML's middle siblings, and it held `AM`. Drafting anew still
dropped a held `+`, or `CR` under the title `CR/DR`.

**Cause.** We freed whole words with a digit, and any word between two numbers, to spare honest borrowers. In an exception
that fails open. The comparison with an old template used one bag of words for the whole request.

**Fix.** Only runs of digits and the words of a date are holes. Sections of one file that still fit one name are put to the
author. Outer headings, a table's last title and all earlier words of XML are labels, and later words are asked about. Old
words and symbols are compared key by key. A title with an amount may now refuse a customer whose amount has more groups.

Still open: a new subheading in a plain `td` is passed over, and a greeting or a month in another language is held.

**Tests.** The last four in `crates/draft/tests/drafts/unseen.rs`, and the last in `limits.rs` and in `redrafts.rs`.

**Afterwards.** A model that tested this found that the fix passed over any label which read as a sentence, and so over `Savings 0.50% p.a.` That
exception is gone, so a notice that all samples share is held too: `a_label_that_ends_in_a_full_stop_is_held`. Two of its finds are open, each with a
test in `unseen.rs`. An XML group's kind is free if it follows the rows and has a digit, or if a partly shared label takes its place. And the ending of
`8th` is held.
