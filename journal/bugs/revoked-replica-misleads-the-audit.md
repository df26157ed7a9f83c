# A revoked replica told `log audit` where the seats were

**Found by** CI, after the commands had begun to follow seats that have moved. No release had this bug.

**How it showed.** A revoked key answered at its old address, with a late term and no seats. `log audit` then found no replica.

**Cause.** The seats came from whichever answer had the latest term, with no look at revocations.

**Fix.** An answer doesn't count if any other shows its replica's revocation. Until it is revoked, [a stolen key](stolen-replica-key.md) can still do this.

**Test.** `a_revoked_replica_that_claims_to_lead_is_not_heard` in `crates/cli/tests/revoke.rs`, which failed.
