# `log safe-to-stop` missed a cut link between the followers

**Found by** a model that tested the log.

**How it showed.** It allowed stopping the leader of three, and the log then stalled.

**Cause.** It counted the seats that one replica hears.

**Fix.** In a census each replica greets all others, and says who answered. A set of seats counts if the leader is in it and reaches the rest, or else if all reach each other. `status` names each cut link.

**Wrong guesses.** One seat that hears a quorum isn't enough, since its log may be too short to win. The first code took the leader out of a set that had counted only because the leader was in it, which the test caught.

**Cost.** Level 6 of the log's protocol, and a greeting on every link for each census. A replica of an earlier release is assumed to reach all. The metric `margin` still has one replica's view.

**Test.** `a_leader_is_not_safe_to_stop_while_its_followers_cannot_reach_each_other` in `crates/log/tests/cluster/peers.rs`.
