# A restored log could never mend a segment

**Found by** a model that tested the operator's tools.

**How it showed.** After any restore, a flipped bit in a segment stayed, though two sound copies existed. With damage on two replicas, a third that started
empty never caught up.

**Cause.** The request for another replica's entries was the only one that didn't name its sender's history. A restored replica took it for the first
history's, and refused. No test of damage or of catching up ran on a restored log.

**Fix.** It is sent as every other is. A quarter of the simulation's runs now begin with a restore, so every fault also meets a restored log. It costs nothing.

**Test.** `a_restored_log_mends_its_segments_too` in `crates/log/tests/cluster/repair.rs`.
