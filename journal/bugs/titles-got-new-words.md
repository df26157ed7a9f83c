# Titles got new words as they moved

**Found by** a model that tested [the earlier fix](titles-were-guessed-by-place.md).

**How it showed.** Accepted amendments turned "Balance" and "Limit" into "Line" and "Funds", and a limit passed for the balance. The titles stood in a `nav`, or the other column was `{text}`, or other `th`s seemed to title the row. Another model then swapped them with no new word, above a single row that had any constant, and in titles that differed only in a sign.

**Cause.** The rule guessed which rows need titles, and which texts can't be any.

**Fix.** Where a field has another value beside it, in its row or anywhere outside rows, an amendment only adds. The guesses about `nav`, `th`s, labels and kinds of value are gone, with all comparing of phrases. Only the `head` of HTML is spared, which no browser shows.

**Cost.** On such a page, a reworded footer, another year or a new link in a menu needs a new template. Tests that accepted a reworded or omitted text there now accept an added one, or have a page with one value.

**Tests.** `no_amendment_moves_the_titles_of_a_single_row_whatever_else_it_has`, `no_amendment_renames_what_may_title_a_row` and `beside_rows_with_several_values_an_amendment_only_adds`.
