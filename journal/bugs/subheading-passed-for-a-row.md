# A subheading with a picture or a figure passed for a row (partly open)

- **Found by:** a model that tested verdicts.
- **Showed as:** A loan proved funds after `<tr><td><img alt=Loans>`, or after `<tr><td>Loans<td>4.25%`.
- **Cause:** A lead took an item without texts for a spacer, and one with any digit for a row.
- **Fix:** A lead has `pictures`, `subheadings` and `digits`, and a rate is no figure. The draft adds each kind of title that the samples' own rows lack. So a row with `colspan` or a `th` is a subheading even if it has a sum.
- **Tests:** `a_new_subheading_with_a_picture_or_a_figure_keeps_the_rows_after_it_out` and its honest twins, and `the_readers_agree_with_the_interpreter_on_what_is_a_title`.
- **Wrong guess:** At first an empty cell with `colspan` was a subheading, which refused pages with spacers.
- **Cost:** A new icon above the rows, or a new row of details with `colspan`, keeps out the rows after it.
- **No fix:** A subheading with an account's cells and a sum is, byte for byte, an account that its owner has called "Loans". Test: `known_issue_a_new_subheading_with_an_accounts_markup_and_a_sum_is_passed_over`.
