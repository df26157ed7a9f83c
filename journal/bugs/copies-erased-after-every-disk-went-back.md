# After every disk went back, the last copies of four entries were erased

**Found by** the simulation's watch over last copies, in one of about 10,000 seeds: `log-sim replay 8006321 --case rollbacks`, at abd27e6e.

**How it showed.** All five replicas start from their backups. Entries 50, 51, 52 and 56 had receipts, and their bytes are still in those folders. Ten seconds
later they are in none.

**Cause.** A leader was cut off together with one follower, whose log then ran to batch 48 of that term. The notaries sent those entries again, and the next leader confirmed them. Every holder then went back to before that, while the follower's backup kept the deposed leader's batches. Another backup ended at batch 46 of the later term, and rightly won the election. Raft replaced the follower's batches, and the journal's file was later deleted as if the ledger held all of it.

A disk kept its last batches only if a recovery had passed it over. This one had testified, which shows that its batches were never confirmed. It doesn't show that their entries weren't.

**Fix.** Before any leader's batch or snapshot replaces unconfirmed batches, their entries go to `overwritten/`. A list is deleted once the ledger has all its entries. `log recover` takes the rest, after every other source. It passes over those that are outside the lost interval or revoked, since they are usual there. `replica --compare` names a copy with recent ones that the winner lacks.

**What was rejected.** Putting them in `lost/` would raise the alarm after plain changes of leader, and no replica can tell the two cases apart. Keeping the journal's files would cost no sync, but those hold refused entries too, which can't be judged once the ledger has moved on.

**Cost.** A replica whose entries a new leader replaces makes about five more syncs before it follows that leader. A list with an entry that was never sent again stays, at 65 to 170 bytes an entry. Earlier releases ignore the folder.

**Test.** `an_entry_whose_last_copy_is_a_deposed_leaders_outlives_the_next_leader`, on real processes.
