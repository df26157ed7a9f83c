# `log recover` succeeded, and lenders refused the recovered proof

**Found by** a model that tested the operator's tools.

**How it showed.** A site went back to snapshots from before a replica's retirement, and that replica signed an honest receipt. The log was restored from a copy that had the retirement. The command took the entry from the saved folders, but `trust.json` still refused its proof.

**Cause.** A folder doesn't say who signed, so the dates of all replicas move, but for those that the log had shut out before the loss. That was read from the restored log, and the folder's own history had never shut this one out.

**Fix.** A replica is passed over only if the folder holds its revocation too. A list in `lost/` needed [a later fix](list-moved-no-date.md).

**Cost.** That replica's receipts count up to the recovered proof's date.

**Test.** `recovering_a_folder_that_never_had_a_replicas_retirement_moves_that_replicas_date`.
