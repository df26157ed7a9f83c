# A long list by cursor gave no proof

**Found by** a model that tested the clients. A customer's pages passed 2 MiB, and the first alone met the total. Numbered
pages gave a proof, and the same pages by cursor didn't.

**Cause.** No answer to a cursor could stop a list, since a failure may mean that the cursor has gone stale.

**Fix.** A page that is too long, or has status 204, stops it. A list of `all` still fails.

**Test.** `a_list_by_cursor_stops_at_a_page_that_no_proof_can_have` in `crates/cli/tests/prove/follow_ups.rs`.
