# With syncs of 450 ms or more, no new leader lasted

The halt at 2 s [has since been fixed](slow-syncs-never-resume.md).

**Found by** a model that tested [the fix for slow elections](slow-syncs-elect-no-leader.md). The bug was older than that fix.

**How it showed.** With 480 ms a sync, the log served until its leader was killed. Then each winner stepped down, for as long as the disks stayed slow.
With 400 ms, an election after a restart took up to 18 s.

**Cause.** openraft saves a vote twice: when it is cast, and when its candidate has won. The winner sent nothing until that second sync had ended, and by then
its first lease of 450 ms was over. A leader without a lease keeps quiet for 1.5 s, and ours steps down once it has had no answer for as long.
Also, the measured time of a sync was zero until a replica had made four writes, so after a start no timer allowed for one.

**Fix.** Nobody waits for the second sync. It promises nothing new: votes are ordered by term and candidate, which the first one saved. It is still written ahead of
the winner's batches. And the time of a sync is the median of the writes so far, or 500 ms before the first has ended.

| Syncs, ms | No leader after a kill, before | Now |
|---|---|---|
| 480 on three replicas | All 40 s watched | 2.5 and 3.2 s |
| 450 on the three of five that are left | The same | 2.7 s |
| 800 on five | Not tried | 3.9 s |
| 1,200 on three | Not tried | 6.1 and 8.8 s |

Those are real processes. In `log-sim pause outage --distance 0 --sync 400`, 6 of 20 seeds need several terms with the first change alone, and none with both.

**Wrong guess.** The tester and we first meant to lengthen the leader's limits of 1.5 and 3 s. That would have left the quiet period, and kept a cut-off leader
in its place for longer. Those limits are unchanged.

**Cost.** If a replica's first write after a start stalls and its election fails, it waits up to 4 s before it stands again.

**What is left.** A replica knows only its own disk. A quick one that needs the votes of slow ones stands again too soon: with 800 ms on three of five, an
election took 4 to 12 s and up to 12 terms. And a log that commits nothing for 1.5 s counts as stalled, so with syncs of well over a second it can still halt. In the
simulation, whose syncs vary by half, that begins at about 1 s. From 2 s a disk counts as hung. We tried no fix for either.

**A later attempt.** We let the winner's second vote share the sync of its first batch. That changed no time in `log-sim pause`, whose disks already join the two, so we dropped it. In three seeds each, a frozen leader cost 1.2 to 1.5 s at 100 ms a sync, 2.1 to 2.5 s at 250, and 3.0 to 3.3 s at 400, always with one election. That is the 0.8 s of silence and five or six syncs in a row: two votes, and the first batches with their marks. A lost region with syncs of 40 ms gave receipts after 1.8 s, and held a session's two appends for 2.2 to 2.3 s.

**Tests.** `the_log_resumes_after_a_loss_though_every_sync_takes_most_of_a_second` and `a_running_log_goes_on_though_syncs_take_two_seconds` in
`tools/log-sim/tests/seeds.rs`, and the test in `crates/log/src/store/raft_log/pace.rs`.
