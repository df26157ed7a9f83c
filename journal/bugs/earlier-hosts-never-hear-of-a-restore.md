# Earlier hosts that never hear of a restore serve without its entries (no fix)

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

## With signed epochs

The above was release 0.4.0. [Epochs](../restores.md) and the rule that every seat must answer left two forms: all old hosts return, or a majority was only cut off. In both, no process that they or their callers
can reach has seen the restore. Each has the same disk, clock and messages as in a run with no restore, in which it must serve. So only a rule that also stops a healthy log can stop them.

| Tried on paper | Why not |
|---|---|
| Fresh keys for each epoch | The old hosts keep the old keys, and a caller that has heard nothing accepts those |
| A lease from the root | The old hosts serve until it ends. A short one needs the root key online, and halts a healthy log when that is away |
| The root's word after every power cut | It stops hosts that return, and not a majority that never stopped. Every outage would need the vault |
| An outside witness for each checkpoint | That is one more seat, which can be on the old hosts' side. If the log needs it, it is a single point of failure |

What they log isn't lost for good. `log recover --until` takes it from one of their folders or from a proof, even after their keys are retired. The root's holder must declare the time, because
a forger with retired keys would date a proof after the restore too. That needed no change, and had no test.

**Tests.** `what_hosts_from_before_a_restore_log_after_it_is_recovered_from_a_proof_or_their_folder`, on real processes. The limit is
`known_issue_all_earlier_hosts_serve_a_caller_that_has_never_seen_the_restore`.
