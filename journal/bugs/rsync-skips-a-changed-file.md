# The guide's two passes of `rsync` could make a damaged backup

**Found by** a model that tested the operator's tools, in 2 tries of 6 that were timed to a segment's end.

**How it showed.** `--adopt` refused the backup, since its `entries/snapshot` named a tail that was gone.

**Cause.** `rsync` skips a file whose size and time are unchanged, in whole seconds. The snapshot keeps its size, and can change twice in a second.

**Fix.** The guide's commands pass `--modify-window=-1`, which compares nanoseconds. It costs nothing.

**Test.** None in the repository, since only the guide changed. With that option, the tester found no file that differed in four runs.
