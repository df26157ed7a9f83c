# A frozen borrower kept its slot for minutes

**Found by** a model that tested the fleet under load.

**How it showed.** A borrower that froze while it waited for the server's hello held its session's whole memory for up to 330 s. Later in the session it was dropped after 15 s.

**Cause.** Only the phase `response` looked for signs of life.

**Fix.** The phase `prepared` does too. A session that has completed its set-up ahead of a login is exempt, because a phone suspends the app while its owner looks up a code. Such a session holds little, and gives way when its room is needed.

**Test.** `a_borrower_who_freezes_before_the_servers_hello_loses_its_slot_unless_it_awaits_a_login`, which also keeps a live borrower at a slow server.
