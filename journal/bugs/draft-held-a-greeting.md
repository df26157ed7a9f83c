# A draft held a greeting as the rows' title (partly open)

- **Found by:** a model that tested drafts.
- **Showed as:** A template from the morning refused the evening's borrowers.
- **Cause:** The title above the rows is held by default.
- **Fix:** Several words that address each customer, as in "Good morning, Ann", aren't held unasked. They aren't freed either, since "Personal savings, Ann" has the same form. The last step asks, and names the title.
- **Test:** `a_title_that_addresses_the_customer_is_put_to_the_author`.
- **Cost:** "Welcome back, Ann" gets the question too.
- **No fix:** Without a name, "Good morning" and "Personal savings" differ only in meaning. Freeing both would let loans count, and a list of greetings would serve one language. Test: `known_issue_a_greeting_above_the_rows_is_held_as_their_title`.
