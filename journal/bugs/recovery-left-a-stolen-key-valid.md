# `log recover` could still leave a stolen pod's lost key valid

**Found by** a model that tested [the earlier fix](revocation-missed-a-lost-key.md), in two ways.

**How it showed.** Every command succeeded, and the stolen key's proofs verified. In one case `log recover` was killed after it had logged the key's attestation, and was repeated. In the other the key had attested nothing before the restore.

**Cause.** The revocation was reopened only by the run that logged an attestation of that key.

**Fix.** Every run that meets such an attestation reopens it. So does a folder's registration of a key that the log doesn't know, if its lease overlaps a lost interval. That key's certificate goes to `fleet/`, and a name is finished only once the keys there are revoked too.

**Cost.** If the key is an honest successor's, each run repeats the advice.

**Tests.** `a_recovered_proof_reopens_a_revocation_that_missed_its_lost_key` and `a_recovered_folder_reopens_a_revocation_that_missed_a_lost_key_which_attested_nothing`.
