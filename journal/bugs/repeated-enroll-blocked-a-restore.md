# A repeated `enroll` left a certificate that made `restore` refuse

**Found by** a model that tested the operator's commands.

**How it showed.** `enroll` of a replica was killed and run again. Later, `restore` refused a log of one seat, since a key of that seat hadn't been described. Revoking the name would have revoked the real key too.

**Cause.** The second run made a new key, and kept the first certificate so that `revoke` could reach it. No host had that key.

**Fix.** The marker of an unfinished enrolment holds the new key, with mode 0600. A run that would sign the very same certificate uses that key again. One for another seat or role still makes a new key, since no key may have two.

**What we didn't take.** `restore` could pass over a second key of a described name. But a `fleet/` from a backup can give one name to two real hosts, and the log would then fork.

**Test.** `an_enroll_that_is_repeated_as_it_was_typed_leaves_one_certificate`.
