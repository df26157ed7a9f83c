# A POST could be sent into a relay that had just frozen

**Found by** a model that tested the packages. The relay had already missed heartbeats during the handshake. The POST was
then lost, with `check_outcome`.

**Cause.** Nothing looked at the relay before a request that can't be repeated left.

**Fix.** Such a request waits for the relay's next heartbeat, and takes another relay if none comes in 1.25 s. We had
meant to count the missed ones, which a busy thread makes unreliable, and to set up a spare as evidence. A fresh heartbeat
needs neither: the notary has just answered, so the borrower's own link works.

**Cost.** In a browser with several relays, a POST waits up to 250 ms.
A relay that freezes after its last heartbeat still loses the POST, which nothing can prevent.

**Test.** `a_post_is_not_sent_into_a_relay_that_has_missed_its_heartbeats` in `crates/cli/tests/prove/waiting.rs`. Seen
to fail before the fix. `a_post_is_sent_through_a_relay_that_beats` is its twin.

**A second fix.** Leaving the relay cost the login a session, so its last one didn't wait, and a POST with a short secret
was still sent into a frozen relay. So was any POST with only one relay. Now the borrower finishes the session with the
notary, as after [a relay that cuts a GET off](../sick-notaries.md), and the release shows that the notary was honest. That
session costs nothing, and another follows through the next relay. It is one of a request's two such sessions, so the bound on
guesses is the same as a GET's. If no other relay or session could follow, the POST waits 9 s for a heartbeat, and then fails
without having left.

**Tests.** `a_post_with_a_pin_or_in_a_logins_last_session_goes_past_a_frozen_relay` and
`a_post_sits_out_a_pause_of_its_only_relay_and_is_not_sent_if_that_stays_frozen` there. Both were seen to fail before it.
