# A frozen borrower kept its slot for minutes

**Found by** a model that tested the fleet under load.

**How it shows.** A borrower that freezes while it waits for the server's hello holds its session's memory for up to 330 s, unless the room is needed. Later in the session it is dropped after 15 s.

**Cause.** Only the phase `response` looks for signs of life.

**A fix that we undid.** The phase `prepared` looked too. A model that tested this saw live sessions dropped: one that waits for its turn among a template's sessions doesn't read its connection, so it answers no heartbeat. Each drop cost an honest borrower another download, which is the worse bug.

**Fix.** The phase `prepared` looks again, and the client now reads each connection that waits: for its turn, for a rehearsal, or as a spare. A session that was completed ahead of a login may still be silent, since phones suspend their apps.

**Wrong guess.** We thought that a hello would have to tell new clients from released ones. But the protocol's version has changed since, so no released client reaches this notary.

**A regression.** A model that tested this suspended a borrower for 19 s during its rehearsal. The client woke and began the key exchange on the dropped session, which spent a PIN's only attempt. After such a gap it now reads the connection first. `a_session_that_is_dropped_while_its_borrower_is_suspended_in_a_rehearsal_costs_the_login_nothing` shows that.

**Tests.** `a_borrower_who_freezes_before_the_servers_hello_loses_its_slot_unless_it_awaits_a_login`, and its twin `sessions_that_wait_for_their_turn_are_not_taken_for_frozen`.
