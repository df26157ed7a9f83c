# A title or a mark that no sample had went unseen

- **Found by:** models that tested verdicts.
- **Showed as:** A loan counted as savings under `<td colspan=2>Loans</td>`, in a second table after `<p>Loans</p>`, or in `<group closed="true">`.
- **Cause:** A shape could say what must stand before a row, and never that nothing else does.
- **Fix:** The unit key [`lead`](../leads.md), which a draft writes by default.
- **Test:** `a_title_or_a_mark_that_no_sample_has_keeps_the_rows_after_it_out`, and the shape's tests/shapes/markup/lead.rs.
- **Cost:** A proof scans each page once more for each amount. A new notice above the rows, or a new class on their table, refuses borrowers.
