# `revoke --publish` dropped a published revocation

**Found by** a model that tested the operator's tools.

**How it showed.** A notary was revoked after the last backup. The log was restored, and an older `trust.json` was carried over from the root key's machine. `--publish` then wrote a new file without the revocation, and the notary's proofs were valid again.

**Cause.** Only dates were taken from the folder's copy of the published file. Revocations came back only from the log. `revoke --offline` also advised giving lenders its own file, which may lack both.

**Fix.** Every command reads `trust.json` through [one merge](../merging-trust-files.md) with its copies. Those are in the folder, in the user's state folder and beside the root key. `--publish` writes the merged file before it calls the log, and `--offline` says to wait for that.

**Cost.** A revocation can no longer be taken back by editing `trust.json` before it is published. A revocation is still lost if the log and all three copies go back.

**Test.** `a_published_revocation_outlasts_a_restore_and_an_older_trust_file` in `crates/cli/tests/restore.rs`.
