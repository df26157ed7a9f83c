# A drafted title held the letters of its date

- **Found by:** a model that tested verdicts.
- **Showed as:** A template from `January 8th`, `10:32am` or `08JAN27` refused other days.
- **Cause:** An earlier fix freed only the digits of a word.
- **Fix:** An ordinal beside a month is free, and so is a month or `am` that is joined to digits. A lone `8th` is put to the author.
- **Test:** `the_letters_of_a_titles_date_or_time_may_vary`.
- **Cost:** None.
