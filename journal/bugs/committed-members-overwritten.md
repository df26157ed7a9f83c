# A learner panicked when every voter had gone back

**Seen** in the simulation, when three voters were rolled back to before two learners had joined. A learner stopped with openraft's "committed log should never be truncated".

**Cause.** After a start, Raft takes every change of members but the last for committed. The guard against another history knew only what the ledger had applied, which was less.

**Fix.** The guard also counts Raft's committed members, so the learner sets its folder aside and joins again. `log-sim --case reseat-rollbacks` covers it.
