# A blank joined two words of a JSONPath into one name

**Found by** a model that tested selectors.

**How it showed.** `$[?@.days late==1]` was accepted, though RFC 9535 forbids it, and could match no row.

**Cause.** The library's parser allows a blank inside a name.

**Fix.** A selector that a person or a program gives is refused, with the right spelling. Those in stored proofs and templates are read as before, by `Selector::stored`.

**Test.** `a_name_with_a_blank_needs_quotes_unless_a_stored_proof_has_it`.
