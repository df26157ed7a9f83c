# A hidden amount with an unusual reference was refused

**Found by** a property test that compares the verdicts on hidden and shown amounts.

**How it showed.** `&#x0024;6.00` and `1&comma;200&period;50` were read only when shown.

**Cause.** An amount's automaton knows four numeric spellings of each symbol, and twelve names.

**Fix.** The prover discloses any other reference, and both sides add it to that amount's automaton. It is decoded in the clear, so a prover gains nothing by choosing.

**Cost.** Those references show. One for a digit, or with no semicolon, is [still refused](what-a-reader-cannot-tell.md).

**Tests.** `a_hidden_amount_is_read_through_unusual_references` and `a_sum_reads_its_amounts_through_unusual_references`, both seen to fail before the fix.

**Digits: tried and undone.** The prover disclosed only the form of such a reference, as `&#x` and `;`, and both sides added all ten digits in that form to the automaton. That gave right verdicts. But a model that tested it found two leaks, since other code takes a reference to be harmless to disclose. The pattern `$7,{value}` could read a digit. And measuring the cell beside an amount discloses its references, so two amounts in one row showed each other in full under an honest template. A refusal is better than that. A real fix must first hide such references in the reading of signs and in patterns, and a sum can't read them at all.
