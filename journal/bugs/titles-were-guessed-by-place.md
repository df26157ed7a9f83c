# Edits were taken for titles by their place

**Found by** a model that tested [the earlier fix](titles-moved-behind-a-text.md).

**How it showed.** An accepted amendment still let a limit pass for the balance, if the titles stood outside `<main>`, in the `h1`, or in a sticky table above one whose own `th`s said "USD". And of 28 harmless edits, such as a menu link or a copyright year, 14 needed a new template, where none did in 0.6.0. That made a stored proof with an accepted footer invalid.

**Cause.** The rule guessed from an edit's place and tags. Menus and footers are runs of like elements, as titles are, and titles can stand in a page's frame.

**Fix.** An edit is judged by [what it does to the template's words](../../docs/spec/amendments.md#titles). One that moves them is refused wherever it stands. One that only loses a word is refused if the row has two amounts and nothing of its own tells them apart. The guesses about runs, `main`, `h1`, `footer` and `aside` are gone.

**Rejected on paper.** Refusing only moved words would accept "Line" and "Funds" for "Balance" and "Limit". Refusing every lost word would refuse a reworded footer beside any table.

**Cost.** Beside two amounts without titles of their own, a reworded footer needs a new template. Beside any row with several values, a reordered menu does.

**Tests.** `no_amendment_moves_held_words_whatever_else_seems_to_title_the_row`, `no_amendment_renames_what_may_title_two_amounts` and `an_edit_that_moves_no_title_is_amendable_beside_any_rows`. An older test accepted a wholly reworded footer beside two amounts with `td` titles, and now has a lengthened one.

**What remained.** Titles that got new words as they moved. [One rule](titles-got-new-words.md) has since replaced this one.
