# A page's 50 could be shown as 50,000,000,000,000

**Found by** a model that reviewed [the reading of exponents](exponent-is-not-read.md), before any release had it. It changed its own prover, and the
unchanged verifier accepted `5E13` for a page with `5E+1`, inside a string of JSON.

**Cause.** The slot's byte for the exponent 13 is that of a backslash. The verifier marked escapes in the expected slot of every kind of field, and so
made a gap of it. The reader marks them only where it copies text.

**Fix.** The verifier marks them only for those kinds too. That also lets an honest id with a backslash be shown.

**Test.** `inside_a_string_each_exponent_is_shown_as_itself_and_as_no_other` in `crates/shape/tests/shapes/exponents.rs`.
