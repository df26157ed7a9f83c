# A replica that lost power during a change of seats waited 30 s for its leader

**Found by** the simulation, in seed 282 of the seeds that CI runs.

**How it showed.** Just after a change of seats a replica lost power and started again. It then stayed at "catching up" for 30 s. The other four served, and nothing was lost.

**Likely cause,** from the trace and from reading. Raft's messages wait 30 s for a reply, and count on unanswered greetings to close a dead connection sooner. But a change of members replaces the shared connection. An append that was still on the old one had no greetings beside it.

**Fix.** A message that is still waiting looks each second whether its connection has been replaced, and then fails, so that Raft sends it again.

**No test.** The seed passes now, but its run takes another course from its fifth second on, so that doesn't show the fix to work. The commit before the fix still fails it. A staged case should cut a follower's power just after a change of members, while an append to it is unanswered.
