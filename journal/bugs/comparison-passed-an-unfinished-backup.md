# The test of a backup passed one that never finished

**Found by** a model that tested the operator's tools.

**How it showed.** A first `log backup` was cut short. `replica --compare` advised restoring from it, and `--describe` then refused it.

**Cause.** Only `--describe` and `--adopt` checked that a copy names any voters.

**Fix.** `--compare` lists such a copy as damaged, and fails if no other is left. It cost nothing.

**Test.** `a_comparison_passes_no_backup_that_never_finished`.
