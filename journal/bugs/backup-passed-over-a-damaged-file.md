# `log backup` succeeded over a damaged file of an earlier run

**Found by** a model that tested the operator's tools.

**How it showed.** An old sealed file of a backup was cut short. Each later run exited with 0, and the backup couldn't be restored.

**Cause.** A run checked only that the earlier files were there.

**Fix.** It ends by comparing every file's checksums, as `--describe` does.

**Cost.** Each run reads the whole backup from its own disk.

**Test.** `a_run_that_fails_leaves_the_last_backup_and_the_next_keeps_its_segments`.
