# An offline revocation moved every former replica's date to the present

**Found by** a model that tested the operator's tools, before any release had [the dates](../dated-retirements.md).

**How it showed.** The guide says to revoke `--offline` beside the root key, and to carry `trust.json` back. That file replaced the one with the dates, and
`revoke --publish` dated every former replica anew. Their keys could then sign for any time up to that day.

**Cause.** The log can give revocations back, but the dates were only in `trust.json`.

**Fix.** Each publish keeps a copy, `.published.json`, and the next takes its dates. If the two files differ, the later date stays: the earlier may be from
before a restore that let the key sign again.

**Rejected.** Telling the operator to carry the file both ways. Operators who keep to the old guide would get no error.

**Cost.** One more file in `fleet/`. If it is missing or unreadable, the dates in `trust.json` serve as before.

**Tests.** `a_trust_file_from_the_root_keys_machine_moves_no_date` in `crates/cli/tests/revoke.rs`, and `a_file_regains_the_later_dates_of_the_keys_that_it_revokes`.
