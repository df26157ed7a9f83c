# Shown amounts and dates kept their escapes, and a prover could choose those

**Found by** two models, which tested verdicts and the protocol.

**How it showed.** −£900.00 reached the lender as `&#8722;&#163;900.00`. A lying prover could state `9&#160;999,00` for a page's `9&nbsp;999,00`, and the valid report had that text.

**Cause.** Reports decoded only texts. For an amount or a date they gave the prover's stated spelling, of which a proof binds only the digits, the sign and their places.

**Fix.** `Shape::text_of` decodes every value, and takes the unbound parts from the field's `like`. The verdict, consent and `template try` all use it. The search for secrets keeps the page's spelling.

**A wrong guess.** Decoding alone isn't enough. `&pound;5` and `+&#163;5` fill one slot. So do `2027/03/01` and `2027\/3\/1`, which sort differently as texts.

**Tests.** `shown_amounts_and_dates_are_decoded_for_the_borrower_and_the_lender` and `another_spelling_that_fills_the_same_slot_gives_the_same_report`.

**Cost.** No format changed. In `fields`, a page's `3/1/2027` is now `03/01/2027`, and `+5.00` is `5.00`.
