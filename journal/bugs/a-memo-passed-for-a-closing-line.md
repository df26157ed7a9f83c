# A memo passed for a table's closing line

**Found by** a model that tested cut responses and whole lists.

**How it showed.** A borrower cut a chunked file after a payment with the memo "Closing balance", and it was whole without her later spending.

**Cause.** Any constant in a line below the rows counted as the file's end.

**Fix.** Without a length, that line must be one that no payment can be: narrower than a row, or with no day.

**Test.** `a_closing_line_that_a_payment_can_spell_needs_a_length`.
