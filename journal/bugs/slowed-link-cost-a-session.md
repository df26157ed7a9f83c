# A link that slowed sharply cost a GET's login a session

**Found by** a model that tested the clients. It was never released.

**How it showed.** A long GET [relied on the patience that its bank had shown](shown-patience-lost-proofs.md), and its link halved at the key exchange. The bank hung up, and the session counted against the login. 0.6.0 lost none there.

**Cause.** The session planned on up to 15 s. Twice that is beyond a bank's limit, and beyond a notary's 25 s.

**Fix.** The trial now lasts 16.5 s, so a session plans on at most 12.4. If the bank then hangs up before the request, the session runs to its release, and is excused if the notary passes every check. Such a session has held its Finished back, so the bank has seen nothing under its keys. It takes one of the request's two free sessions, and only a login with random secrets gets here.

**Not chosen.** Deleting the trial would cost the slowest phones [about 3.5 s of 32](../patient-banks.md#an-earlier-fold).

**Cost.** A request whose linear test takes 12.4 to 15 s folds again. By the earlier trace, the weak link's takes 11. We haven't timed it again.

**What remains.** The second download. A link that falls to under half can still outlast the notary's limit, which 0.6.0 bore down to about a third.

**Test.** `a_link_that_halves_costs_the_login_nothing_though_its_session_relied_on_the_servers_patience`, which failed before the fix.
