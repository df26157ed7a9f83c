# Newcomers evicted a served POST just as the log came back

**Found by** a model that tested POSTs under faults, before any release had the bug.

**How it showed.** After the log was away for 14 s at a full notary, 3 of 21 served POSTs got neither proof nor capture. If the returning log's syncs took 300 ms, 9 of 9 did.

**Cause.** A session counted as idle once its append had taken 9 s. The door refuses everyone while the log is away, so eviction could only strike once the log was back, and then it struck the sessions that were about to finish.

**Fix.** A session that waits for the log is never idle. That keeps out nobody who could have been served meanwhile.

**Test.** `a_session_that_waits_for_the_log_keeps_its_room_when_the_log_and_newcomers_return`. Its first form passed with no outage at all: `Network::move_away` had removed the guards from the routes, which the partition needs. It now pauses the replicas.
