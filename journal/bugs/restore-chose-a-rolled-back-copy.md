# The guide's restore chose a rolled-back folder over a complete backup

**Found by** a model that tested the operator's tools.

**How it showed.** After all disks went back, `--describe` gave such a folder a higher term and a later time than the backup. The restored log lacked every proof that only the backup held.

**Cause.** The operator ranked copies by figures of each, and a replica raises its term and log time before it notices a rollback.

**Fix.** `replica --compare` ranks the copies [by their trees](../../docs/spec/log-epochs.md#choosing-the-copy), and names those that hold more, with a time for `log recover --since`. `--describe` calls a folder that has noticed its rollback cut short, and dates it by its latest proof, so that the noted loss covers the gap.

**Wrong guesses.** Heeding the file `lacked` seemed enough. It is written only if a notary ran on, and otherwise the rolled-back log forks and wins all the same. A backup of a log that had stopped for a rollback was thought to fail with a poor message. The new test showed that it could succeed, and the backup then passed for complete up to that moment. Replicas now refuse it, and the command names the cause.

**Cost.** All copies must be brought to one host. `restore` still signs whichever copy it is given, since a rolled-back one may be the only one left.

**Test.** `a_folder_that_knows_of_its_rollback_says_so_and_loses_to_the_backup` and `a_restore_keeps_both_sides_of_a_rollback_that_nobody_noticed` in `crates/cli/tests/restore.rs`.
