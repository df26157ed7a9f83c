# A draft accepted answers that it never applied

**Found by** a model that tested drafts and verdicts. `--hold type` for `accounts.type` left the type free, and a cell
held to be empty became `{any tags}`. `--free accounts.keys` also freed the key `balance`. A loan, an overdraft or a
credit limit then proved funds.

**Cause.** One set of names served every kind of answer, and each key of the page entered it. Cells were opened by their
written text, in which held and free emptiness look alike. A row had its list's name.

**Fix.** Answers are tracked by kind, a cell with anything held stays closed, and inner keys are `keys2`. [The last
step](../a-draft-checks-its-result.md) changes each held value, and fails if the row is still read. It also refuses
`--hold kind={any}`, and a hold that excludes the row pointed at. A script with an idle answer now fails.

**Tests.** `a_key_or_a_title_is_not_the_name_of_an_answer`, `a_cell_that_is_held_to_be_empty_stays_empty`,
`freeing_the_keys_of_rows_frees_no_key_inside_them` and `a_hold_that_lets_a_spoiled_sample_pass_is_an_error` in
`crates/draft/tests/drafts/answers.rs`.
