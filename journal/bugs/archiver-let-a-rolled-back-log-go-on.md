# An archiver watched a log go on after every disk had gone back

**Found by** a model that collected the known bugs, and saw that [the argument against a fix](../what-no-replica-can-know.md) was older than the archive.

**How it showed.** Every replica went back to a snapshot, and the notaries restarted too. The archiver said that entries were lost, but the log signed a second history, in which a session could be attested again. Hosts that went back to before a restore served likewise, beside an archive that had the later epoch.

**Cause.** Replicas took a lost checkpoint only from a member, and an archiver has no key. It also read only the history that the replicas named.

**Fix.** A replica judges a checkpoint from anyone, by the rules for a notary's. A running archiver shows every replica the end of each history of the latest epoch twice a second, and learns epochs from the archive's pieces.

**Why a stranger may.** Forging a checkpoint that counts takes an unrevoked replica key, whose holder was a member anyway. A member's checkpoint holds signatures back while it is judged, and a stranger's does so only before the replica has caught up, so replaying old ones delays no receipt.

**Cost.** Whoever holds a lost receipt can now stop a log that has forked without a signed loss, until it is restored. Before, an operator could leave such a log running if no notary had noticed. An archiver makes one more listing every 10 s.

**Still open.** Without an archiver, or before it has reached a replica, the log goes on. `log backup` and the monitor report the loss, and stop nothing.

**Tests.** `an_archiver_stops_a_log_that_went_back_though_no_notary_ran_on`, `an_archiver_stops_a_log_whose_disks_all_went_back_though_it_has_restarted_with_the_notary` and `earlier_hosts_stop_at_an_archiver_that_knows_of_the_restore_only_from_its_archive`. Their twin is `an_archiver_stops_no_log_that_has_restarted_or_whose_loss_the_operator_has_signed`.
