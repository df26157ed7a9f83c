# A copy that was written into a replica's own files was never synced

**Found by** reading, as what was left of [an earlier bug](copied-folder-is-never-synced.md).

**How it showed.** A power cut soon after such a start damaged the folder.

**Cause.** Only a folder that didn't look like the original was synced, and this one does.

**Fix.** Every start syncs the folder.

**Cost.** One sync of a clean file for each 65,536 entries, at each start.

**Tests.** The last four rounds of `a_moved_folder_survives_a_power_cut_once_its_replica_has_started`.
