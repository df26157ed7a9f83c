# A rollback went unnoticed though a notary remembered its receipt

**Found by** reading.

**How it showed.** It was not seen on real processes. A notary sent its checkpoint and awaited no reply, so a busy follower or a hung disk could drop it. Replicas also ignored a checkpoint with one revoked signer, and any of another origin once a seat had been declared gone.

**Cause.** The client counted a checkpoint as shown once it was sent. The replica gave the benefit of each doubt to the log.

**Fix.** A call gives no result until the leader has acknowledged the checkpoint, in this term and on this connection. Through a follower, each call asks. A leader that lacks the checkpoint doesn't acknowledge it. One signer in good standing is enough. An origin counts as given up only if the log once had it, or if the tree is too short or too old to follow the last declaration. A new request, of level 6, gives the checkpoint's age.

What is left is in [what no replica can know](../what-no-replica-can-know.md).

**A wrong guess.** We first did without the age, and thought it rare for a declaration to give up a history that had a declaration of its own. An existing test does just that, and the log stopped for nothing.

**Cost.** No round trip, since the checkpoint leaves just ahead of the request. A detour carries two requests for each call. A thief with a replica's key in use and enough retired ones can now force a restore, and that key alone could already halt the log.

**Tests.** `no_reply_counts_until_the_checkpoint_is_acknowledged`, `a_rollback_that_undoes_only_the_later_of_two_declarations_is_noticed` and `a_checkpoint_stops_the_log_though_one_of_its_signers_has_been_revoked_since`. The test of who may stop the log used to require that a good key and a retired one can't. It now requires that of two retired keys.
