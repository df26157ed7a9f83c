# One flipped bit left nothing of an archive to restore

**Found by** a model that tested backups, restores and the monitor.

**How it showed.** With one bit changed in the first piece after two sound segments, `--fetch` refused the archive and `log recover` took nothing from it.

**Cause.** Only pieces held signatures, and a segment replaces the pieces before it.

**Fix.** Each segment has a seal, so a restore takes the longest beginning that a seal or a piece vouches for. [The design](../archive-object-by-object.md) has the options.

**Test.** `a_lost_or_changed_object_costs_only_its_own_entries`, `a_damaged_archive_alone_brings_back_the_log_and_every_proof`.
