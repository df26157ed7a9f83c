# Idle connections made the verifying service deaf

**Found by** a model that reviewed the verifier's assumptions.

**How it showed.** After a burst, clients' pools held 1,024 idle connections. No new one was answered for two minutes, not even for `/healthz`.

**Cause.** At its limit the listener stopped accepting.

**Fix.** It accepts, and closes the connection that has been idle longest, if that is at least a second. Every node's HTTP port shares the code.

**Wrong guess.** We first closed it gracefully. A model that tested the fix showed that this waits for a request whose head is half sent.

**Test.** `a_new_connection_takes_the_place_of_the_longest_idle` in `crates/cli/tests/proofs/service.rs`, in which an older upload that is under way keeps its place.
