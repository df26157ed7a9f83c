# A frozen borrower keeps its slot for minutes (open)

**Found by** a model that tested the fleet under load.

**How it shows.** A borrower that freezes while it waits for the server's hello holds its session's memory for up to 330 s, unless the room is needed. Later in the session it is dropped after 15 s.

**Cause.** Only the phase `response` looks for signs of life.

**A fix that we undid.** The phase `prepared` looked too. A model that tested this saw live sessions dropped: one that waits for its turn among a template's sessions doesn't read its connection, so it answers no heartbeat. Each drop cost an honest borrower another download, which is the worse bug.

**What would work.** The client must first read every waiting session's connection. Released clients don't, so a hello would have to say that its client does.

**Test,** expected to fail: `known_issue_a_borrower_who_freezes_before_the_servers_hello_keeps_its_slot`.
