# A restored log never found an empty seat at a new address

**Found by** two models, which tested the core and the operator's tools.

**How it showed.** A log of three that had ever been restored lost power and one host. That seat started elsewhere with an empty folder, as the
specification advises, and all three stayed `recovering`.

**Cause.** An empty folder is an outsider until a restored log serves. It told its address only to replicas of its own history, and the others would not
have listened.

**Fix.** A replica that hears only outsiders tells them too, and a log without a leader takes an address from a seat of any history. An empty replica no
longer warns that a restore has parted it from the others. It costs nothing.

**A second form.** The simulation found it once its runs began with a restore. An empty replica whose file had an old address for another seat heard no
quorum, and outsiders show no roster, so it never joined. One serving replica's word now gives an empty folder a later history.

**Tests.** `a_restored_log_without_a_leader_finds_an_empty_seat_at_a_new_address` and
`an_empty_replica_joins_a_restored_log_though_it_has_an_old_address_for_another_seat` in `crates/log/tests/cluster/restore.rs`.
