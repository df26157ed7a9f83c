# A drafted amount could be taken from the samples' own loans

**Found by** models that tested drafts, and earlier reviews. If only a legend, an outer class, a further ancestor, a
banner row or one sample's attribute marked a loan or an overdraft, nothing was asked, and 90,000 of debt was valid as
savings.

**Cause.** The draft asked about a fixed list of places, and its check for rivals skipped every amount.

**Fix.** [The last step](../a-draft-checks-its-result.md) asks about each row that a prover could pick elsewhere. Outer
classes and attributes can be held, every attribute in a row is asked about, and a row takes in a blank element after its
amount. Authors get more questions, and a page that only a legend or a banner divides gets no draft.

**Tests.** `a_loan_that_anything_outside_its_row_marks_is_put_to_the_author` and its honest twin
`rows_of_one_list_need_no_question` in `crates/draft/tests/drafts/picks.rs`, and `layouts.rs`.
