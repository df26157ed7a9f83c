# A hidden amount with an unusual reference was refused

**Found by** a property test that compares the verdicts on hidden and shown amounts.

**How it showed.** `&#x0024;6.00` and `1&comma;200&period;50` were read only when shown.

**Cause.** An amount's automaton knows four numeric spellings of each symbol, and twelve names.

**Fix.** The prover discloses any other reference, and both sides add it to that amount's automaton. It is decoded in the clear, so a prover gains nothing by choosing.

**Cost.** Those references show. One with no semicolon is [still refused](what-a-reader-cannot-tell.md).

**Tests.** `a_hidden_amount_is_read_through_unusual_references` and `a_sum_reads_its_amounts_through_unusual_references`, both seen to fail before the fix.

**Digits** came later, since decoding one in the clear would disclose it. The prover discloses only the form of such a reference, and both sides add all ten digits in that form. An amount that tags split is left out: the check that no tag parts two digits looks at one byte on each side, and would take `;` for no digit. `a_hidden_amount_is_read_through_references_for_its_digits` was seen to fail.

**That fix opened a leak,** which a model that tested it found: the pattern `$7,{value}` could read such a digit, since the guard against that knew a digit only as one byte. It now goes by the decoded character. `no_pattern_shows_a_hidden_amounts_digit_that_is_a_reference` was seen to fail.
