# One lost session spread to every login of a host

**Found by** a model that tested the limits.

**How it showed.** After one loss and 150 other customers, all new logins with a short cookie were refused.

**Cause.** A run wrote the highest count of its tokens' files back to all of them, and renewed their day. Names have 16 bits, so logins collide.

**Fix.** A run that loses nothing leaves each file as it was, with its date.

**Test.** `a_count_that_a_login_only_inherits_neither_spreads_nor_lasts_longer`.

**Not fixed.** One crash after the key exchange still fails a login with `theme=dark`. Only a list of words could tell that from `pin=dark`, and a second session would be a second guess. The flow's rows keep four bits, since a longer hash of a cookie that is derived from a PIN would confirm a guess at it.
