# Proofs failed at a bank that allows an address few connections

**Found by** a model that tested the clients.

**How it showed.** 41 of 48 GETs failed behind HAProxy with a limit of 2 to 4 connections.

**Cause.** The session dialled beside the survey's three inquiries, and one dropped dial ended the proof.

**Fix.** A dropped dial is repeated once, when the client has no other inquiry open there. That is before the key exchange, so it gives a notary no guess. A second survey spaces its inquiries.

**Test.** `a_sessions_dial_that_the_bank_drops_is_repeated`.

**Cost.** A bank that refuses every connection is reported 0.1 s later.
