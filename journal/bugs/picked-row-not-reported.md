# A row that the borrower picked was reported as the page's only one

**Found by** a model that tested verdicts.

**How it showed.** A page had loans of 90,000 and 10. In CSV and in a script, the report said "debt is at most 500.00" with `picked: false`. A shown status in markup did the same. No report said whether two tests were about one row.

**Cause.** Each format's parser set the flag by a rule of its own. That of CSV never did, and that of markup left out scripts, texts, names and ids.

**Fix.** `rows.rs` in the shape crate derives the picked rows from the parsed shape, for all formats. A field is picked unless some request has it outside all such rows. Its sentence also names the fields that share its row, and those picked apart. Every surface prints that sentence. The rule that withholds a failure's report when a test picks a hole's value missed the same formats, and now uses the same rows.

**A wrong guess.** Setting the parser's flag would have been shorter. But the parser refuses some shapes by it, so stored templates could have stopped opening.

**Tests.** `a_picked_row_is_reported_as_one_in_every_format` and `a_report_says_which_tests_share_a_row`.

**Cost.** No format changed. Sentences are longer, and a name in markup counts as picked even if the page has only one, since no proof shows that.
