# `log list` still left out segments while a replica ran 0.3.0

**Found by** a model that tested the operator's tools.

**How it showed.** Before or during an upgrade, the new command printed 58,851 of 75,404 attestations, and exited with 0.

**Cause.** [The fix for such gaps](list-skips-segments.md) is in the replica, and the command asked one of any release.

**Fix.** It refuses a replica of 0.3.0, and says to upgrade every replica first.

**Cost.** Until then, name an upgraded replica with `--replica`, or use `log dump`. Each page of a list costs one more status request.

**Test.** `a_replica_whose_release_skips_segments_is_not_asked_for_a_list` in `crates/log/tests/cluster/peers.rs`.
