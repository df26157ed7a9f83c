# A title with a digit didn't end a section of CSV

**Found by** a model that tested the fix for later sections.

**How it showed.** With 6.00 in the account, a loan of 9,000 under `Time (UTC+1),Loan,Owed` proved funds of 5,000.

**Cause.** A column with free text, such as a date's `*`, allowed every byte anywhere. Any title with a digit was then a date, which outranked the other titles.

**Fix.** Free text that follows a digit in the shape is allowed only after a digit in the cell. Where it may come first, the cell only counts as filled, and another column's title ends the section.

**Left open.** A title that starts with a digit, such as `24h time`, still passes for a date with `*`: `known_issue_a_title_that_starts_with_a_digit_passes_for_a_date_with_a_time`.

**Test.** `a_title_with_a_digit_is_no_date`.

**Cost.** If dates start with `*`, a line with a word in place of its amount ends the section, unless it fits `skip`.
