# A guess at a response's end lost a POST's proof

**Found by** models that reviewed the client.

**How it showed.** A POST's proof was lost if its page paused after a record as long as the marker's answer, or as long as close_notify, or after an unexpected ticket, or for its share of a proof's silence.

**Cause.** Each guess led straight to the commitment, which can't be taken back.

**Fix.** A guess now only closes the client's half of the connection, and the server's close ends the response. Relays pass that on. See [the decision](../a-half-close-ends-a-post.md), which also says what is left.

**Test.** Those in `crates/cli/tests/prove/posts.rs`, and three in `waiting.rs` that were expected to fail before.

**Cost.** One more round trip at a server that stays open. Through an older relay, or if the server ignores a half-close, such a POST waits up to 60 s.
