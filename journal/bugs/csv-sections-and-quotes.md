# A CSV row counted under other titles, and quotes hid rows

**Found by** a model that tested verdicts, and one that read the code.

**How it showed.** 90,000 under `Loan,Amount owed` was valid as savings. In a file that never quotes, the memos `"Tea` and `Pizza 12"` hid the debit between them.

**Cause.** Every line after the titles could be picked, and quotes were always RFC 4180's.

**Fix.** A line that is no row ends the section. A later tester found that the first section's name lay in the free preamble, so `preamble` can now hold its lines, and a draft holds the words there that all samples share. `quotes` says how a file quotes. Without it, a line that may be several fits nothing. Refusing every line break in a cell would have refused more honest memos.

**Test.** `a_row_counts_only_under_the_nearest_titles`, `two_quotation_marks_hide_no_rows`, and a seeded comparison with the `csv` crate.

**Cost.** A note among the rows needs `skip`, and a memo with a line break and a separator needs `"quotes": true`.
