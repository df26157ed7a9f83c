# A log that grew from one seat halted if the added replica restarted

**Found by** a model that tested the log.

**How it showed.** The added replica was down for a moment just before it would get its vote. Seat 0 then led for ever without committing.

**Cause.** A leader counted as heeded if the applied members made a quorum of one. Raft already went by the uncommitted joint members.

**Fix.** It counts as heeded without answers only if Raft's own members have no other voter.

**Cost.** None.

**Test.** `a_log_of_one_seat_grows_though_the_added_replica_restarts_just_before_it_would_vote` in `crates/cli/tests/seats.rs`. A busy machine may miss the moment, and the test then passes either way.
