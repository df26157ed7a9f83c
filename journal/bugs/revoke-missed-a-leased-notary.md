# `revoke --publish` called a leased notary compromised while it made valid proofs

**Found by** a model that tested the operator's tools.

**How it showed.** The log was out of reach during `revoke --name pod-7@east`. The later `--publish` succeeded, with only that name's earlier key revoked.

**Cause.** Only the log knows a leased node's keys. Asking it was skipped in silence, and the later check left leased names out, since a successor may rightly have the name.

**Fix.** A revoked leased name stays in `unfinished.json` until the log has listed its keys and each is revoked in that scope. Revocations that arrive in a carried file are noted there too. `--offline` fails if it would add nothing that the carried file could show. A key that was retired is revoked again from that revocation, without its certificate.

**Wrong guesses.** Checking leased names at every `--publish` would fail for ever once the pod has restarted. For the same reason the keys are listed before the revocation is appended.

**Cost.** One more file in the operator's folder. A process that starts between signing and publishing is taken for a suspect.

**Test.** `a_leased_name_is_not_called_revoked_until_the_log_has_listed_its_keys` in `crates/cli/tests/prove/leases.rs`.
