# A POST was lost if every relay was down for the template's next request

**Found by** a model that tested the clients.

**Cause.** Relays that are all down fail a call at once, since a network may block them. After a POST we know that it doesn't, and a new call isn't free.

**Fix.** For `retrySeconds` after a request has left that can't be sent again, a session keeps asking the relays.

**Wrong guess.** I first let a handshake wait too that runs ahead of its request. A failed call sees those through, so it would have waited a minute for nothing.

**Cost.** If the relays stay down, such a call fails a minute later, and holds its place at the notary meanwhile.

**What is left.** A lone relay that dies under an open session still fails the call.

**Tests.** The two named `relays_that_are_all_down_…` in `crates/cli/tests/prove/posts.rs`.
