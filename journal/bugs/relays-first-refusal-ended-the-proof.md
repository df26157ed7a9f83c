# The relays' first refusal ended a proof

**Found by** a model that checked a record of load against the promises. Borrowers in a browser failed within 3 s when
both relays were full for a moment, or the log paused. The command waits for notaries through the same.

**Cause.** Each relay was asked once, and a relay's refusal earned no other session.

**Fix.** After a refusal, the search for a route is repeated for `retrySeconds`. That goes on if the relay then stops, since
one that drains does just that.

**Its tester** saw that a server's first survey had a limit of its own around that wait, and then blamed the bank. That
limit now starts once the connection is made.

**Cost.** The session keeps its place at the notary meanwhile. Relays that are all down still fail a call at once,
[unless a POST has left](relays-down-after-a-post.md): nothing
tells that from a network which blocks them, and the borrower should hear of it soon.

**Test.** `a_relay_that_refuses_is_asked_for_a_minute_and_one_that_is_down_only_once` in `crates/transport/src/server/tests.rs`.
