# A later section of CSV counted if a title started with a digit

**Found by** a model that fixed a like fault.

**How it showed.** Loans under the titles `24h time,Loan,Owed` proved funds.

**Cause.** A line stayed in the section if a date's or an amount's cell had a digit and only likely bytes.

**Fix.** Such a cell is now read by the field's own spelling, which passes over further signs and decimals. That replaced the guess by alphabets. Its automaton is built at first use, since building it while parsing would have let a stranger's template use a verifier's time.

That first fix was too strict. A model that tested it found that a card's line with `.00` or `12.00 CR` refused the savings below it. Zero, and any number with groups or two decimals, now counts in any currency.

**Tests.** `a_title_that_starts_with_a_digit_is_no_value` and `an_amount_in_another_spelling_ends_no_section`.

**Cost.** A line whose only number is whole, has no groups and lacks the field's currency now ends the section, unless it fits `skip`.
