# `log recover` called honest entries in `lost/` unsigned

**Found by** a model that tested the log under load. It saw this once, and its script didn't repeat it.

**How it showed.** A replica had both `forked/` and `lost/`. The command exited with 1, and said that 7 entries lacked a valid signature.

**Cause,** by reading. A list in `lost/` got its attestations' keys from the ledger at the time of the check. If the folder had been set aside by then, the new ledger didn't know them.

**Fix.** The keys are copied together with the batches. That costs about 300 bytes a key.

**Test.** `a_kept_attestation_has_its_key_though_the_ledger_was_rebuilt_before_the_check`.
