# After the log had grown, an archiver stayed ready on a stale copy

**Found by** a model that tested backups, restores and the monitor.

**How it showed.** One seat became three, and was then cut off. The archiver went on reading it alone, and `/readyz` said "ready". The monitor likewise forgot seats that weren't in `client.toml`.

**Cause.** The archiver looked for seats only after a failure, and took any single source at its word.

**Fix.** Both look every 2 s, and remember each address. Only a replica that the operator names is taken at its word.

**Test.** `one_seat_of_three_is_no_quorum_and_seats_that_were_found_are_remembered`.
