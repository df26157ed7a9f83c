# A replica that lost power during a change of seats waited 30 s for its leader

**Found by** the simulation, in seed 282 of the seeds that CI runs.

**How it showed.** Just after a change of seats a replica lost power and started again. It then stayed at "catching up" for 30 s. The other four served, and nothing was lost.

**Cause.** Raft's messages wait 30 s for a reply, and count on unanswered greetings to close a dead connection sooner. But a change of members replaces the shared connection. An append that was still on the old one had no greetings beside it.

**Fix.** A message that is still waiting looks each second whether its connection has been replaced, and then fails, so that Raft sends it again.

**Test.** `a_follower_that_loses_power_just_after_a_change_of_seats_is_soon_back` in `tools/log-sim/tests/seeds.rs`. It hangs a follower's disk, changes the seats, and cuts that follower's power. With the fix taken out, 10 of 10 seeds fail.
