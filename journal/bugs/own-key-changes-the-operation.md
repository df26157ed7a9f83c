# A pasted `getBalance` went out as `closeAccount`

**Found by** a review, and shown by a model that tested known issues, for the keys `op`, `action`, `method`, `operation`
and `cmd`. The borrower had given `--allow bodies`.

**Cause.** A short list of names decided which of a template's `own_keys` choose the operation.

**Fix.** No name is asked. At an own key, the two bodies may differ only by numbers, dates, empty values and holes. Words,
`true`, `false` and inner keys must stay, and no key may be added while another is dropped. Any other body is shown in the
refusal, and needs the flag for that very POST. The refusal doesn't quote the old value, since a template could name the key
of a password, and errors end up in logs. The list stays in the parser, where it decides which stored templates open.

**What has no fix.** `confirm=1` can't be told from `page=1`. The borrower sees and approves each such body.

**Cost.** A template that changes a filter's word, as from `recent` to `all`, needs that flag. In the flow it waits until
the bank's own page has posted that word.

**Test.** `an_own_key_changes_only_numbers_and_dates` in `crates/requests/tests/sending.rs`.
