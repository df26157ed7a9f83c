# An eviction crossed the key exchange, and spent a login

**Found by** a model that fixed [a related bug](post-sent-into-a-doomed-session.md).

**How it showed.** A full notary evicted a prepared session just as its login ended. The borrower began the key exchange before the abort came, so a guessable login was spent.

**Cause.** An eviction frees its room at once, and so can give no notice.

**Fix.** As it dials the bank, a prepared session sends the frame `Stay`. The notary keeps the session from eviction for 10 s, sends its latest word on the log, and echoes the frame. The gate waits for that. A session may ask once, so no stranger can hold a seat by it.

**Not chosen.** A second's notice would delay the newcomer who needs the room. Serving a session that crosses its eviction would let a stranger run sessions outside the notary's limits.

**Cost.** One round trip to the notary, beside the two to the bank. It shows only where the notary is over twice as far as the bank, and not for a ready session.

**What remains.** A session that waits over 10 s for its bank can still be evicted. So can one whose bulk hasn't all come, once it has idled for 10 s. After `log reset-time`, a notary that hasn't heard yet still lets a session start. Asking the leader would only move that window, since a reset also ends each session that is past the gate.

**Tests.** `a_login_that_ends_as_its_prepared_session_is_evicted_is_not_spent` failed before the fix. `a_session_that_keeps_its_seat_is_not_evicted_and_one_that_was_is_told` has the ledger's part.
