# A restore dropped a revocation that lay beside the root key

**Found by** a model that tested the newest changes to the operator's tools.

**How it showed.** The log and the operator's folder came from a backup, on a machine without the user's state folder. Every step succeeded, and a compromised notary made valid proofs again.

**Cause.** `restore` read only the roster from the copy beside the root key. `log recover` didn't read that copy, and `revoke --publish` refused `--root-key`.

**Fix.** `restore` writes the merged file, and the other two merge that copy too.

**Cost.** After an offline restore, `trust.json` must be carried back with the epoch's file.

**Test.** `a_revocation_that_lies_only_beside_the_root_key_outlasts_a_restore`.
