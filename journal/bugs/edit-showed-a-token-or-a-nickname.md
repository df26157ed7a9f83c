# An edit showed the page's token, or a customer's nickname

- **Found by:** a model that tested a lender's work at real software.
- **Showed as:** A new form in each row put the letters of a CSRF token into the proof. After a new column, the nickname was stated as the new cell.
- **Cause:** An edit hid only digits and default slots. Of two like cells, the shorter was called new.
- **Fix:** The prover writes each code as a `{token}`, by the search that consent uses. It writes `{any text}` for what a lookalike would have hidden, and for a row's hidden attributes. No amendment covers the latter. Masking every edit that needs a new template was rejected, since its author would then learn nothing of what changed.
- **Test:** `an_edit_shows_no_token_of_the_pages`, `an_addition_shows_no_text_that_its_lookalike_hides`.
- **Cost:** Release 0.6.0 refuses a proof with such a hole as malformed. A subheading that is written like a row isn't shown, and gives no proof if it would then fit a row.
