# Four kinds of layout got no draft

- **Found by:** the [generated banks](../generated-banks.md), at seeds 70033, 70126, 70224 and 70936.
- **Showed as:** An error about captions, about a row to skip, about too many tables, or about a file's titles.
- **Cause:** A limit excepted its own caption, or another limit's. A total without a link passed for a row with a badge. `Total;$0` passed for titles.
- **Fix:** Captions that a limit takes need no exception. A badge adds tags, or stands before other rows. Titles have no bare number.
- **Test:** Three tests at the end of the draft's tests/drafts/limits.rs, and `the_total_of_an_empty_section_of_csv_is_no_line_of_titles`.
- **Cost:** None.
