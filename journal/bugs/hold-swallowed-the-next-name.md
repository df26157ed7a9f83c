# A held text swallowed the name after it

- **Found by:** a model that tested the clients.
- **Showed as:** `--hold 'type=checking|savings,currency'` left the currency free, so pesos counted as dollars.
- **Cause:** All that follows `=` is text, since a text may have commas.
- **Fix:** The draft fails if a comma in such a text is followed by the name of a value.
- **Test:** `a_name_after_a_held_text_is_not_taken_for_a_part_of_it`.
- **Cost:** A text that really ends so must be written into the file.
