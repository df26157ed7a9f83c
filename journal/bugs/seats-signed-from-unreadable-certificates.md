# `log seats` retired no key that it could not read, and could leave one that stopped a replica

**Found by** a model that tested the operator's tools.

**How it showed.** While `certificates/` gave errors, it signed a change with no retirements, and later said that the old keys were retired. Killed after its first key and run again, it left that key without a certificate, and the replica then refused to start.

**Cause.** The folder's reader drops errors. The second run drew another nonce, and so another file name.

**Fix.** The command fails if any certificate can't be read, and erases uncertified keys before it gives a seat a new one.

**Test.** `a_change_of_seats_needs_every_certificate_and_leaves_no_key_of_a_run_that_was_cut_off`.
