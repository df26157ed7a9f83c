# TLS 1.3 got 11 s from commitment to attestation

**Found by** a model that compared the promises of two releases.

**How it showed.** The limit had been 10 s for every session.

**Cause.** When TLS 1.3 gained a proof of the server's key, the notary's deadline gained a second for it. Its 23 KB take 0.7 s at the least rate.

**Fix.** The extra second is deleted.

**Cost.** Such a session bears a second less of an outage of the log.

**Test.** `a_session_of_tls13_ends_ten_seconds_after_its_commitment`, on the simulated clock.
