# A draft matched words in its own way

Found by a model that tested drafts of JSON.

**How it showed.** With `kind.take=*PAYROLL*`, pending and reversed pay was `valid` as income. A word with an input, such as `{{employer}} PAYROLL*`, couldn't be drafted at all.

**Cause.** The step that describes a row had a matcher that knew only a final star. It found no row, and freed every value of which it had seen nothing. Inputs were compared as braces.

**Fix.** The interpreter says which words fit. A key that no counted row has stays out, and a free value that no sample has fails the draft. Inputs are filled before a sample is read.

**Tests.** `the_rows_that_a_pattern_takes_keep_their_flags_and_gain_no_key_of_other_rows` in `crates/draft/tests/drafts/freedoms.rs`, and `a_word_may_have_an_input_with_or_without_its_value` in `rulings.rs` beside it.
