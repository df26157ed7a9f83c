# A draft held a greeting as the rows' title (open)

- **Found by:** a model that tested drafts.
- **Showed as:** A template from the morning refused the evening's borrowers.
- **Cause:** The title above the rows is held by default.
- **Tried and undone:** Words that address each customer, as in "Good morning, Ann", were asked about and no longer held. A model that tested this answered `--free funds.unheld`, and a later section of loans counted.
- **Test:** `a_title_that_addresses_the_customer_keeps_other_sections_out`.
- **No fix:** Without a name, "Good morning" and "Personal savings" differ only in meaning. Freeing both would let loans count, and a list of greetings would serve one language. Test: `known_issue_a_greeting_above_the_rows_is_held_as_their_title`.

That drafter has since been [replaced](../drafting-outlines.md).
