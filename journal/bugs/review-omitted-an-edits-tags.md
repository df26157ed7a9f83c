# The review omitted an edit's tags

- **Found by:** a model that tested new layouts of markup.
- **Showed as:** The lender read `<WageGarnishment/>`, while the review said only "Adds markup that has no text".
- **Cause:** The review showed an edit's markup only if it had a `=`.
- **Fix:** It shows the markup unless that is a bare text.
- **Test:** `a_review_shows_the_name_of_an_element_that_an_edit_adds`.
- **Cost:** None.
