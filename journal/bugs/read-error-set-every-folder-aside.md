# A passing read error at the start set every replica's log aside

**Found by** a model that tested the log's recovery.

**How it showed.** All replicas started while their storage failed reads for a moment. Each moved its log to `damaged/`, and then waited as an empty replica. `status` said only "recovering", and the log needed a restore though every file was sound.

**Cause.** A failed read counts as damage, since a bad sector looks the same. A running replica rebuilds only if the log can spare it, and one that starts didn't ask.

**Fix.** If the folder doesn't open and the disk has failed a read, the replica looks for a leader for 10 s. If there is one, it rebuilds as before. Otherwise it exits with the file's name, and leaves the folder as it is.

**Cost.** A replica with a lasting bad sector exits at each start until the log has resumed without it.

**Test.** `a_read_error_at_the_start_costs_a_folder_only_if_the_log_serves_without_it` in `crates/log/tests/cluster/repair.rs`.
