# A new title above the held one went unseen (partly open)

- **Found by:** the model that wrote `lead`.
- **Showed as:** A draft held `<h2>Personal</h2>`, and a loan under `<h1>Loans</h1><h2>Personal</h2>` proved funds.
- **Cause:** A lead counted titles only from the held one onwards.
- **Fix:** A lead's `not_under` lists the higher headings that no sample has over a row. If the page shows that each section has an element of its own, the count starts at that element.
- **Tests:** `a_new_heading_above_the_held_one_keeps_its_rows_out`, `a_new_title_keeps_out_the_rows_of_the_section_that_it_starts`.
- **Wrong guesses:** Counting from the page's start would refuse everyone whose earlier sections differ. Barring every heading above rows that have none refused an honest page in an existing test, so only `h1` is barred there.
- **Cost:** A new notice with such a heading refuses the borrowers who get it.
- **Open:** A title that is no heading, and stands outside the section's own element. `<p>Loans</p><h2>Personal</h2>` has the markup of a footnote to the section before. Only the words differ, and no sample has either. Test: `known_issue_a_new_title_that_is_no_heading_is_passed_over_above_the_held_one`.
