# A draft asked needless questions about XML and empty sections

- **Found by:** a model that reran earlier testers' scripts, and the generated banks.
- **Showed as:** OFX's balance got the question `funds.lead`, which its author could only accept. A later section without rows got `funds.unheld`.
- **Cause:** No lead could start before another list's rows. And "Closed accounts" after the author's rows counted as shared, since others had "Open accounts" before theirs.
- **Fix:** As a last resort, a lead's `item` is the other list's row. Something is shared only if all samples have it on the same side of their row.
- **Tests:** `a_balance_after_a_list_of_payments_has_a_lead`, `a_later_section_that_only_the_authors_page_has_empty_raises_no_question`.
- **Cost:** An element before OFX's balance that no sample has now refuses the page, unless the author frees `funds.lead`.
- **What stays:** OFX and camt.053 still get `funds.unheld`, and must. In OFX it lists `CHECKING` and `<BANKACCTFROM>`, without which a line of credit would count. In camt.053 it lists `<Acct>` and `BOOK`, which stand just where another format has its kind of account.
