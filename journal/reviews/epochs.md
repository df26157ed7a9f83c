# Review of signed epochs

Model-reviewed, by a model that wrote none of it: [the rules](../../docs/spec/log-epochs.md), their code, [the operator's steps](../../docs/log.md#back-up-and-restore), and the tests that they replaced.

**Verdict.** No way was found to lose an entry or follow an earlier history once a signed epoch is known. The faults were in logs that 0.4.0 had restored, where the upgrade took protection away.

## Found and fixed

Five replicas of 0.4.0 were restored twice, as real processes. Their folders and hosts were then put back in these ways, under each program:

| What returns | 0.4.0 | Before the review | Now |
|---|---|---|---|
| Five earlier volumes, on the hosts of the restore | Wait | **Serve the earlier history** | Wait |
| Five earlier hosts, and then one restored folder | The hosts stop | **The restored folder moves to `forked/`** | It stays, and the hosts serve on |
| Three earlier hosts, beside two restored | The three stop | **They advise declaring the two gone** | They wait, and say why |
| Restored folders, copied with `cp` over ones that had been ended | Serve | **Never serve** | Serve |

The cause was that 0.4.0's files and order went with the code that wrote them. `store/unsigned.rs` reads them again. The order comes from clocks and has no signature, so it only keeps a folder or holds a start back.
`tests/cluster/unsigned.rs` has each case.

- **"The copy that goes furthest" couldn't be told.** `--describe` gave entries and a time, but a deposed leader can hold the most entries and lack confirmed ones. The fault tester chose by entries too. It now gives the term.
- **A proof known in one place never reached the others.** A new host that got a restored volume learned nothing, and then served an earlier volume. A fleet folder from a backup stayed behind in the same way.
- **The guide didn't warn against rehearsing a restore** with the real root key. That epoch ends the live log as soon as anyone who has seen it calls.

## Tried on real processes

Five replicas and a notary, with proofs being made throughout. The backup was made with `cp`, as the machine has no `rsync`.

| Mistake | Outcome |
|---|---|
| Describing a running replica or an empty folder; starting a copy that wasn't adopted | Refused |
| Adopting with another copy, or with the description in place of the record | Refused |
| `restore` run twice; the whole script run again | Refused, and `--abandon` goes on |
| `--adopt` killed after 5 to 60 ms, and run again | Works |
| Only two seats adopt | They wait, and say so |
| One seat adopts the abandoned file | The log waits for it, and goes on at the operator's word |
| Every old host returns | The notary stops them. No proof is issued, and `log check` exits with 75 |
| A fleet folder from a backup, on another machine, signs epoch 1 after epoch 2 | The notary stops it, and `restore` then asks for `--abandon 2` |
| Read-only key folders, another user, and 0.4.0's configuration | Replicas, notary and relay upgrade one at a time, serve, and pass a restore. A node that can't save the epoch logs an error |

`log recover` took back all that the two restores had lost from the folders that it was given. No systemd or container was run.

## Read, and found sound

- `Known::check` passes an epoch above the latest, and a greeting's pledges are only counted there. A stolen key gains nothing by that: an honest greeting is learned first, and `is_current` goes by the origin that a quorum signed.
- A reply is checked against the greeting of its own connection, after the call. An epoch that is learned meanwhile therefore voids it.
- `change` and `next_step` move a folder only for a replica of the latest epoch or for a quorum, and move nothing during a dispute.
- `--describe` may seal batches that were never committed. Sealing replaces a segment whose hash differs, so the folder can serve on.

## The replaced tests

| Test | As strict? |
|---|---|
| `original_folders_that_return_after_a_restore_do_not_undo_it` | No: it let the log serve if a lookup was slow. It asserts the wait again, and its reason |
| `volumes_that_return_to_the_hosts_of_a_restore_wait…` | No: the case of four volumes had gone. It is back |
| Five tests of stamps and host notes | For signed epochs, yes. For 0.4.0's restores nothing replaced them, which hid the faults above. `unsigned.rs` does now |
| The made-up restore | Yes. It now also has the thief claim to serve one of 0.4.0's kind |
| Four earlier hosts, the running notary, the history that has resumed, keeping that history, the abandoned restore, the attempt that never started | Yes, and most have all five old hosts up |
| Those in restore.rs that now give the operator's word | Yes. The recovery rule demands the word, and they check the same entries |
| `a_replica_that_runs_through_a_restore_has_no_say_in_it` | Yes. Its bound grew by the one entry that notes the loss |
| `a_replica_that_runs_on_through_a_restore_is_not_read_for_the_log` | Yes. It keeps the straggler from being told, which is the harder case |
| `a_copy_that_has_lost_its_later_votes…` | Yes |
| The simulation's case `restores` | No: a word that was never taken ended it without failing, and only an unused record had a fast clock. Both are mended |
| The faults `Restore` of the simulation and the fault tester | New. The tester's choice of a copy is mended |

The tests of rollbacks that left restore.rs belong to the recovery rule's review.

## Not settled

- **Every seat can adopt one record again** on hosts that don't remember it, and the log goes back under the same origin. It has a `known_issue_` test. A nonce in each pledge would show it to callers, but then one stolen key could make a second proof and halt the log. An expiry would rest on clocks.
- **Hosts that serve don't stop for a restore by 0.4.0,** which has a `known_issue_` test. Stopping them would let a stolen key halt the log again. Such a key can still hold up a recovery in epoch 0 while it answers, until a restore is signed.
- **An unused record halts a healthy log** if another with its number has begun, even from an operator's own state folder at the next `status`. The rule asks for that, and a further restore loses nothing. By reading only.
- **Pledges don't expire.** If a majority of seats each adopt one record at different times and give it up, someone who kept their greetings could join those into a proof, and halt the log until the next restore. No program of ours does. By reading only.
- A seat that answers with a folder of an earlier epoch counts as a disk that has gone back, though its later volume may be intact elsewhere. The same holds for any backup.
