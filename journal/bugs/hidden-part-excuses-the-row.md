# A struck-out amount counted if its row held a hidden part

**Found by** a model that fixed other gaps in the rule on hidden rows.

**How it showed.** With the row `<p><i hidden></i><b style='{any}'>{funds}</b></p>`, a struck-out amount was valid. A list whose fields all stood in a hidden tag's attributes wasn't judged at all. A struck-out word such as a status counted, and so did the style `line&#45;through`.

**Cause.** The shape didn't work out which fields its own hidden parts cover, and so watched one place or none. The style's reader followed references only around a colon.

**Fix.** The rule that follows a page's hidden elements now also runs over the shape's row. Each tested amount outside those parts is watched, and so is a word, a date or a shown text under a free style. A list with no such field gets a mark at each taken row's start. A reference inside a word of a style counts as its next letter.

**Tests.** `a_row_that_holds_a_hidden_part_is_judged_at_its_other_amounts`, `a_list_whose_fields_are_all_in_its_hidden_parts_is_judged_at_each_rows_start`, `a_tested_word_must_be_shown_too` and `an_escaped_style_hides_too`.

**Cost.** One more pick for each newly watched place of a row.
