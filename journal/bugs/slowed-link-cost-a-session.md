# A link that slowed sharply cost a GET's login a session

**Found by** a model that tested the clients. It was never released.

**How it showed.** A long GET [relied on the patience that its bank had shown](shown-patience-lost-proofs.md), and its link halved at the key exchange. The bank hung up, and the session counted against the login. 0.6.0 lost none there.

**Cause.** The session planned on up to 15 s. Twice that is beyond a bank's limit, and beyond a notary's 25 s.

**Fix.** If the bank hangs up before the request, the session runs to its release, and is excused if the notary passes every check. Such a session has held its Finished back, so the bank has seen nothing under its keys. It takes one of the request's two free sessions, and only a login with random secrets gets here.

**Not chosen.** Deleting the trial would cost the slowest phones [about 3.5 s of 32](../patient-banks.md#an-earlier-fold).

**Tried and taken out.** A trial of 16.5 s would plan on at most 12.4, so that a halved link keeps within the notary's 25 s. But a linear test of 12.3 s then folded in 4 runs of 14, and the weak link's takes about 11, with more noise. That would have undone much of the trial's gain.

**What remains.** The second download. A wait that grows beyond the notary's 25 s still counts against the login. From the longest plan, that takes a link that slows by two fifths, where 0.6.0 bore nearly two thirds.

**Test.** `a_link_that_halves_costs_the_login_nothing_though_its_session_relied_on_the_servers_patience`, which failed before the fix.
