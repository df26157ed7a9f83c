# A notary that was caught cheating got the next request

**Found by** a model that tested with a changed notary. It was banned only for one request. A template's next request
went to it, and lost its proof.

**Cause.** Each request had its own list of bans, and a request's last failure wasn't learnt from. A forged attestation
went unreported if the log had the true one.

**Fix.** Bans are in the client's `Memory`, by root and name. They are checked before each hello, and again just before
the key exchange, which also drops prepared and ready sessions. A forged attestation is banned and listed among the
setbacks. Dropping a prepared session at first added a setback of its own, though nothing had failed, and no longer does.

**Test.** `a_caught_notary_gets_no_session_of_a_later_call` and
`a_session_that_was_prepared_at_a_notary_is_dropped_once_that_is_caught` in `crates/cli/tests/prove/recovery.rs`. Seen
to fail before the fix.
