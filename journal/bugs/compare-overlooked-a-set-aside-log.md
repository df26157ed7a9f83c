# `--compare` said that the last copy held no log

**Found by** a model that tested the operator's tools.

**How it showed.** Two of three disks were lost. The third replica met a bad sector, and moved its log to `damaged/`. `replica --compare` then called its folder empty, though that had every entry.

**Cause.** What a folder has set aside was looked at only if the folder itself was whole.

**Fix.** If a copy has no usable log, each data folder that it has set aside is compared too, and can be chosen.

**Test.** `a_comparison_chooses_the_log_that_the_last_replica_has_set_aside`.
