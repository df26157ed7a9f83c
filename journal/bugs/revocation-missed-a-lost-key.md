# After a restore, a compromised pod's proof stayed valid and was recovered

**Found by** a model that tested the operator's tools.

**How it showed.** A leased notary restarted after the backup, made a proof, and died with the log. After the restore, `revoke --compromised-since always`, `log recover` and `revoke --publish` all succeeded, and the proof verified.

**Cause.** The log had lost that key, so the revocation counted as finished. `log recover` didn't compare the key's name with the revoked names.

**Fix.** It puts such a name back into `unfinished.json`, so that it fails, and publishing does too, until that key is revoked.

**Cost.** An honest successor's lost proof gets the same advice, which says how to clear the name. A lost key that no source shows stays unknown, and only revoking its workload or registrar covers that.

**Test.** `a_recovered_proof_reopens_a_revocation_that_missed_its_lost_key`.
