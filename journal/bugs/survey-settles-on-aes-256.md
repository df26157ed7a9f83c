# At a bank that allows two connections, the survey can settle on AES-256

**Open. Found by** a model that tested the clients.

**How it showed.** Borrowers on 3 Mbit/s proved a GET and then a POST at a TLS 1.3 bank that closes an address's third connection. Most used AES-128, and took 29 MB and 83 s. One used AES-256, took 105 MB and 299 s, and lost two sessions. Two more had sent no request after 200 s, and their suite wasn't recorded. That is 3 of 22, against none of 22 with the build from before this release's work on speed, which is too few to call it new.

**Likely cause,** which nobody has confirmed. The client's own connections crowd out both inquiries for AES-128. `Survey::may_have_missed` takes two dropped hellos for a refusal, though the rehearsal has just completed a handshake there.

**A fix to try.** Count a dropped hello only if the client had no other connection to that server.

**Test.** None.
