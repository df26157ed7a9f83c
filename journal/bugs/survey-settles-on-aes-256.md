# At a bank that allows two connections, the survey settled on AES-256

**Found by** a model that tested the clients.

**How it showed.** Borrowers on 3 Mbit/s proved a GET and then a POST at a TLS 1.3 bank that closes an address's third connection. Most used AES-128, and took 29 MB and 83 s. One used AES-256, took 105 MB and 299 s, and lost two sessions. Two more of the 22 had sent no request after 200 s.

**Cause,** by reading. The client's own connections crowded out the inquiry for AES-128 in both surveys, and a dropped hello passed for a refusal.

**Fix.** In a second survey, an inquiry that is dropped [waits for the client's other connections](own-sessions-shut-each-other-out.md), and counts only if it is dropped alone. A second survey also follows if the first inquiry was dropped in company, and dearer terms were found.

**Cost.** A server that refuses hellos by hanging up gets more of them, and a second survey more often.

**Test.** `a_survey_that_its_own_connections_crowd_out_does_not_settle_on_aes_256`. Before the fix it failed sooner than that, as `unreachable`.
