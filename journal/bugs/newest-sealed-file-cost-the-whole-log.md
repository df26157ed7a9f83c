# A replica without its newest sealed file copied the whole log again

**Found by** a model that worked on [damaged folders](one-bad-page-hid-sound-batches.md).

**How it showed.** A replica that starts without an older sealed file copies just that. Without the newest, it set its folder aside and joined as an empty one.

**Cause.** The newest sealed file ends in the list of active keys. A ledger needs that to open, and only an open one can ask another replica for a file.

**Fix.** The ledger keeps a second copy of that list in `entries/active-keys`, with the hash of the tree that it is for.

**Cost.** Two syncs for each sealed file. Earlier releases ignore the copy, and a folder of theirs gets it at its next snapshot. A lost snapshot, tail or journal still takes a rebuild.

**Test.** `a_replica_that_starts_without_its_newest_sealed_file_copies_only_that`.
