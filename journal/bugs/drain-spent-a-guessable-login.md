# A drain could spend a guessable login

**Found by** a model that tested borrowers under load and faults.

**How it showed.** SIGTERM within a round trip of a login's end failed the borrower with `log_in_again`.

**Cause.** The idle session's abort crossed the key exchange, which counts as a possible guess once it has left.

**Fix.** The heartbeats warn for a second first, which stops the gate. A key exchange that comes meanwhile is served. The limit of 330 s does the same.

**Test.** `a_drain_warns_a_prepared_session_before_it_ends_it`.

**Still open.** An eviction needs the room at once, and gives no warning.
