# An interrupted `init` or `enroll` couldn't be repeated

**Found by** a model that reviewed the operator's commands.

**How it showed.** The second `init` refused to overwrite its own root key, and the second `enroll` said that the name was taken.

**Cause.** Neither could tell its own unfinished work from a fleet or a member in use.

**Fix.** `init` first notes which fleet it founds. It goes on with a root key only if that fits the note, and the folder has no `fleet.toml` and no node. An enrolment has a marker until its last file is written. Repeating it makes a new key, and keeps the earlier certificate so that `revoke` reaches that too.

**Cost.** Two small files.

**Tests.** `an_init_or_enroll_that_failed_at_any_file_can_be_repeated` and `an_init_that_lacks_only_its_last_file_can_be_repeated` in `crates/cli/tests/deployment.rs`.
