# Earlier hosts that never hear of a restore serve without its entries (open)

**Found by** a model that tested [the fix for returning disks](returning-disks-undid-a-restore.md).

**How it shows.** After a restore, four or five folders from before it come back, and no restored replica answers them. They serve the earlier history. A
lookup denies proofs that the restored log confirmed, and new proofs go into a history that the operator will have to drop.

**Cause.** The folders hold the same bytes as after a power cut with one dead host, from which the log must recover alone. Only something outside them can tell.

| What has seen the restore | What it does now |
|---|---|
| The host on which `--adopt` ran | It keeps a note beside the replica's key, and the stamp repeats that. A folder without it counts as set aside, so a majority of them wait. This ends the likeliest form, in which a reboot mounts the lost volumes again |
| A notary or relay that runs | It [shows its bookmark](two-old-disks.md) to replicas that recover, which then wait for the fifth seat |
| Any replica that has ever heard a restored one | It [remembers](earlier-history-forgets-the-restore.md) |

The note is named after the data folder's path. With one note for the host, trying a backup in another folder would have halted the log at its next
power cut. A mistaken `--adopt` costs nothing later, since the stamp takes the note up once the replica has caught up.

**What is left, and why no fix is possible.** Let four whole hosts fail, with their notes. The log is restored on new ones. Then those go down, the
notaries restart, and the four old hosts boot. Each process that runs has the same disk and gets the same messages as if there had been no restore, and
the fifth host had died in a power cut. Any rule does the same in both runs, and in the second it must serve.

Likewise, a majority of hosts that were only cut off never stopped, and ask nobody. A notary that has seen the later history could refuse them. I didn't
build that: one that starts on their side of the cut knows nothing, and one false bookmark from a stolen replica key would shut every notary out until its
restart. Retiring those hosts' keys, as the guide says, stops them wherever the revocation is known.

**Cost.** Undoing a restore on purpose takes another restore. That holds for a log of one replica too. A key's folder that can't be
written gets no note, and `--adopt` says so.

**Tests,** in `crates/log/tests/cluster/histories.rs`. `volumes_that_return_to_the_hosts_of_a_restore_wait_though_no_restored_replica_runs` and
`earlier_hosts_wait_while_a_notary_runs_that_has_seen_the_restored_log` fail without their fixes. The honest twin is
`a_mistaken_adoption_and_the_trial_of_a_backup_cost_nothing_later`. What is left is
`known_issue_four_earlier_hosts_that_hear_nothing_of_a_restore_serve_without_its_entries`.
