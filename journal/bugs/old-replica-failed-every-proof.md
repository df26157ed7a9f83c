# One replica that returned with release 0.4.0 failed every proof

**Found by** a model that tested the operator's tools.

**How it showed.** Notaries stayed ready, and each session failed at its attestation.

**Cause.** The leader refused an attestation with a key digest while any live replica couldn't read one. Notaries checked that only before their first key.

**Fix.** The leader refuses it only if the log would stall without those replicas. A notary that starts still waits for all live ones.

**Cost.** The old replica stays behind until it is upgraded.

**Test.** `a_replica_that_returns_with_an_older_release_fails_no_session` in `crates/log/tests/cluster/peers.rs`.

**Since 0.6.0** no replica or client talks to a replica of release 0.4.0, so the guards for that mix and their tests are gone.
