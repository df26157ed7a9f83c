# `--keep` wrote no capture if a page had a sent value for a key or a class

**Found by** a model that tested the clients, before the veil was released. The POST had been sent, and the advised
`--show-credential` had nothing to work on.

**Cause.** The veil refuses such a page as soon as it comes, and only errors of the final proof carried a capture.

**Fix.** Any refusal for a secret carries the capture, once every declared request has been answered.

**What is left.** A request that waits for a value of the refused page isn't sent, and then there is no capture.

**Test.** `a_page_with_a_sent_value_for_a_key_is_kept_for_a_borrower_who_calls_that_no_secret` in
`crates/cli/tests/prove/requests.rs`. The fix cost nothing.
