# Publishing advised revoking an honest leased node

**Found by** a model that tested the newest changes to the operator's tools.

**How it showed.** A folder from a backup was given the current `trust.json`. `revoke --publish` then failed over a leased name that had been revoked long ago, and advised revoking its honest new holder.

**Cause.** Every revocation that the folder's own copy lacked passed for one that had just been signed offline.

**Fix.** Such revocations wait in `.carried.json` until the log answers. Only those that the log lacks become unfinished.

**Wrong guesses, and what was rejected.** The copy in the user's state folder can't tell: it is written after a failed run too, and a second operator has none.

**Cost.** If the folder that logged an unfinished revocation is lost, no other repeats its failure. If the log has lost the revocation too, the name is still reported, since nothing shows that its new key came later.

**Test.** The last step of `a_leased_name_is_not_called_revoked_until_the_log_has_listed_its_keys`.
