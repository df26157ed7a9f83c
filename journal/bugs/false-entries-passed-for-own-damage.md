# A peer's false entries passed for damage to the receiver's folder

**Found by** reading.

**How it showed.** It was not seen on real processes. After five snapshots whose entries gave the wrong hash, the receiver set its own folder aside.

**Cause.** `check_staged` reported each mismatch as damage, in case the receiver's own entries were the wrong ones.

**Fix.** It reports only damage that names one of its own sealed files. A receiver whose own tree differs learns that from the leader, before the snapshot.

**Cost.** None.

**Tests.** `wrong_entries_from_another_replica_are_dropped_so_that_the_right_ones_can_follow`, which used to require the report.
