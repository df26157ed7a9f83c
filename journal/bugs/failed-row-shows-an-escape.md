# A row that failed a filter showed an escape

**Found by** models that reviewed release 0.3.0.

**How it showed.** Against `=='CHECKING'`, the value `CH\u0041RITY` showed its start.

**Cause.** A string was compared piece by piece, and the pieces ended at its escapes.

**Fix.** One automaton reads every way to write the constant in JSON, and proves that the whole value is none of them. With several tests it reads the values with their closing quotes, which keep them apart.

**Cost.** About six states for each character of a constant. A value that is longer than the constant is now scanned too. HTML and nested JSON [still show an escape](what-a-reader-cannot-tell.md).

**Tests.** `a_row_that_fails_shows_neither_an_escape_nor_what_comes_before_it`, seen to fail before the fix. `a_filter_compares_strings_through_escapes` holds honest and lying provers to `serde_json`.

**Attributes and nested JSON** came later. Their parts between escapes were compared one by one, and each that matched was shown, so `AT&amp;T Mobile` showed its start against `AT&T Wallet`. The parts are now compared together, once the escapes have matched. The cost is that a value may show a later escape which the first difference used to hide. An automaton for HTML's references would hide those too, but would put every longer attribute of every tested element through the proof. `an_attribute_or_nested_json_that_fails_shows_no_text_before_an_escape` was seen to fail, and `an_attribute_is_compared_through_references` holds honest and lying provers to `scraper`.

**Still open: `:text-is`.** We weighed two small fixes and built neither. Comparing a label's parts together, as an attribute's are, needs the place of each blank first, so every label that fails would show the lengths of its words. Letting the automaton step over a reference as any one character is unsound, since a reference may stand for a blank or for two characters, or lack its semicolon: a label that matches could be proved to differ, and its row be left out of a total. What leaks today is a start of the template's own constant, and the start of the reference after it.

**Since then** a value that is partly disclosed [needs the borrower's consent](../consent.md). The format still shows it.
