# During a change of seats, commands judged a seat by a key that didn't sign yet

**Found by** models that tested the log and the operator's tools.

**How it showed.** `log keys` printed the next roster's keys and quorum. A replica whose old key was revoked counted as healthy, so `safe-to-stop` and `revoke --retired` allowed steps that ended all receipts.

**Cause.** A replica shows its newest key on connections, and signs with the old one until the change is committed.

**Fix.** `Core::signing_key` is the one answer. The replica's state, the census, `revoke` and `log keys` all use it. `log keys` takes the roster and the quorum from a verified checkpoint.

**Cost.** Level 6 of the log's protocol.

**Test.** `before_the_new_keys_sign_each_answer_goes_by_the_old_ones` in `crates/cli/tests/seats.rs`.
