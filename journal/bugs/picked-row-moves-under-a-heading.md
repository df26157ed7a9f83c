# A picked row could move under a heading that had an amount

**Found by** a model that tested drafted templates.

**How it showed.** A table had the groups "Deposits" and "Loans". Each heading held its subtotal, or was a cell that spanned its group. Under `any`, the draft made the headings kinds of row and asked nothing about them. A borrower with 20 dollars and a loan of 9,000 then proved "at least 5,000".

**Cause.** Beside a picked row, another row with a match went unasked if it had the same tag and class.

**Fix.** That exception is gone, so every kind of row beside a picked one has the question `{anywhere?}`. The author then puts a heading in its place, as for any other.

**Rejected.** Comparing the rows' cells too. A heading in plain cells differs from an account only in its words.

**Cost.** One more question for each kind of account. A template that was drafted before must be drafted again, or its `rows` read for headings.

**Test.** `a_heading_with_a_match_is_asked_about`, seen to fail. It used to want no question about a heading in plain cells, which was this bug. `a_row_that_may_be_a_heading_is_asked_about` now counts two questions under `any`.
