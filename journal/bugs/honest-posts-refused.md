# Two honest POSTs were refused, and a trial sent one four times

**Found by** a model that tested the fixes for [repeated POSTs](templates-word-repeats-a-post.md) and
[own keys](own-key-changes-the-operation.md). The refusals were never released.

| Symptom | Cause | Fix |
|---|---|---|
| A `repeatable` POST could no longer leave out a pasted `X-Request-Id` | The rules for sending got the template after its repeats were limited | They get it as it was written |
| `01-Oct-2026` couldn't replace `01-Dec-2026`, nor `90d` replace `30d` | Any letter but `T` and `Z` made a word | Texts are compared without their digits and the English names in dates |
| `template try` repeated a POST on the template's word | Only `prove` limited repeats | A trial does too |

**Cost.** `op1` can become `op2`, as `1` could already become `2`. A trial finds a POST's needless headers only with
`--allow repeats`.

**Tests.** `a_repeatable_post_needs_no_request_id_and_a_trial_repeats_it_only_if_allowed` in
`crates/cli/tests/prove/requests.rs`, and `an_own_key_changes_only_numbers_and_dates` in `crates/requests/tests/sending.rs`.
