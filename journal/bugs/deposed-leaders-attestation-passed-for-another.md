# A deposed leader's copy of an attestation passed for another attestation

**Found by** a model that tested the operator's tools.

**How it showed.** A leader stored an attestation that it couldn't commit. The notary sent it to the next leader, which gave it another index. After a restore from the first leader's folder, `log check` denied the proof for good. If `keys rotate` had made the notary sign again, `log recover` also said to revoke it as compromised.

**Cause.** Both commands demanded the very entry, and `log check` its very index too.

**Fix.** Two attestations agree if their session and both digests do. `log check` takes one that agrees at any index, if a loss has changed the log's origin since the proof.

**Cost.** None.

**Test.** `a_restored_copy_that_holds_a_proof_elsewhere_and_under_another_key_accuses_nobody`.
