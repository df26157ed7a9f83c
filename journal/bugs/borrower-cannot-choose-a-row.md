# The borrower can't choose which of several rows is proved (open)

**How it shows.** Under `"take": "one"`, the first row that passes is proved, even if the borrower would sooner show another.

**Why it stays.** `--pick` chooses among the values of an older template's field, and a list has no such choice. Adding one is a new feature of the prover, the command and the review screens, so we didn't try. The review shows the row before anything is shared.

**Test,** expected to fail: `known_issue_a_borrower_cannot_choose_which_of_two_rows_is_proved`.
