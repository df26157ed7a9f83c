# `replica --compare` said nothing of a damaged copy, and wrote into every copy

**Found by** models that tested the operator's tools.

**How it showed.** The only folder with the newest entries had one flipped bit in its journal. The command chose the backup and named no other copy, so a restore by the guide dropped those entries. So it did once a start had moved that log to `damaged/`. It also failed on a read-only copy.

**Cause.** It compared only the tree that each copy gives up to its first bad record, and opened each as a replica does.

**Fix.** It names every copy whose journal ends badly, or that has entries outside its tree. It opens a temporary shadow of each copy.

**Cost.** `$TMPDIR` needs room for the copies' unsealed files.

**Tests.** `a_comparison_names_a_copy_whose_last_entries_lie_behind_damage_or_aside` and `comparing_writes_nothing_into_the_copies`.
