# A template's sessions shut each other out at a bank that allows one connection

**Found by** a model that tested the clients.

**How it showed.** A table of three pages sent one or two POSTs, and then failed as `unreachable` with `check_outcome`, in 5 runs of 6. Templates of three or more GETs failed too.

**Cause.** [A dropped dial](connection-limit-failed-proofs.md) was repeated once, after surveys, rehearsals and tickets, but not after the proof's other sessions. No other connection was repeated at all.

**Fix.** `Crowd` counts every connection of a client to a server's name. One that is dropped unanswered, or ignored beside an answered one, waits until fewer are open and is made again. A drop is believed only when it recurs with no company. A connection that is merely being kept hangs up for one that waits: an early dial, a ready session, and a session that awaits its rehearsal.

**Not chosen: learning the limit.** Some servers refuse a hello by hanging up, and any may drop one by chance. Either would have put all later sessions in single file.

**Wrong guess.** We first left out connections that ended during the pause before a redial. A proxy still counted them, and its drop was believed. Then two waiting connections counted each other as company, and used up their tries by turns, which we first blamed on a slow proxy. Each try now waits for fewer than the last. A server that has ever answered also gets two more dials, after 0.5 and 2 s.

**Cost.** A server that refuses the cheapest mode by hanging up gets [a few more hellos](hang-ups-were-asked-again.md). One that stops taking connections is reported 2.5 s later. At a bank that allows one connection, a ready session may have to be downloaded again.

**What remains.** Two names of one server are counted apart. A limit that is enforced after the handshake costs a session each time. A bank that queues the excess doesn't drop a rehearsal, so a session that awaits that rehearsal never hangs up for it, and its POST gets no marker. From the client, that looks like a bank that is slow to answer a hello. It has no test, since only a race decides which connection comes first.

**Tests.** `crates/cli/tests/prove/crowds.rs`. All but the honest twin, a bank that drops everything, failed before the fix.
