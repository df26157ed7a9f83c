# A draft took a trailing minus or `DR` for a currency

**Found by** a model that tried banks' formats. From `1,120.50-` it wrote a `like` under which every debt was a credit.

**Cause.** Any text around the number counted as its spelling above zero, and the summary printed values as spelled.

**Fix.** Whatever isn't a currency by ISO 4217 is asked about, as is a dash or bracket that touches the value. Samples are
printed as numbers. We first meant to let any three capitals pass, but `DBT` is three capitals.

**Tests.** `text_around_a_number_is_a_currency_or_is_asked_about` and
`a_sign_that_the_author_left_out_of_the_value_is_asked_about` in `crates/draft/tests/drafts/answers.rs`.
