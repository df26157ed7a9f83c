# An amendment chose a field's value, or which rows count

- **Found by:** a model that tested new layouts of markup.
- **Showed as:** After one honest borrower's change was accepted, later borrowers were `valid` with an overdraft limit for a balance, or with loans under a new heading or subheading. Beside a limit on debts, a swapped text or label hid a mortgage.
- **Cause:** The aligner calls the shortest cell the new one, and puts a heading wherever that is cheapest. The standing of an edit trusted that alignment. Swaps weren't searched for figures.
- **Fix:** [No amendment covers](../what-no-amendment-covers.md) an edit in or between rows with fields, beside a lookalike, or that could hide a debt. The verifier judges that on each proof, so amendments that are signed already obey it.
- **Test:** `crates/shape/tests/shapes/outline/standing.rs`, `an_amendment_that_is_signed_already_lets_no_other_row_count`.
- **Cost:** A new column or badge needs a new template.
