# A borrower who qualified was told that they didn't, since their list had further pages

**Found by** a model that tried 0.4.0 as a marketplace would.

**How it showed.** The borrower was paid 12,000. The bank's first page had 4,000 of it, and `"next"` led to the rest. The command said "the amount is less than 9000", and the extension "Your account doesn't meet the condition".

**Cause.** Each field's bound was judged as the field was read, and the neighbours and headers only after all fields.

**Fix.** A failed bound is reported last. A neighbour's refusal beside a whole list adds that the list may go on. A `partial` sum that falls short has the reason `next_page`. The extension has words of its own for these. We can't tell which neighbour means paging, so they say "may".

**Test.** `a_borrower_whose_list_goes_on_is_told_so_and_not_that_they_have_too_little`, and in the browser "a list that goes on isn't called too little money".
