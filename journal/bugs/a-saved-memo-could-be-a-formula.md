# A saved memo could be a formula

**Found by** a model that read the code against others' specifications.

**How it showed.** Where a spreadsheet cuts at semicolons, the memo `x;=1+1` starts a cell with `=`.

**Cause.** Only a memo's first character was guarded.

**Fix.** So is the first after each separator or line break.

**Test.** `a_saved_memo_stays_text_wherever_a_spreadsheet_cuts_it`.
