# Hosts that were described resumed the old log before they adopted

**Found** at fc1ce5c3 by a model that tested the log, with real processes. It lost a returned attestation, though no disk was lost and no command needed a flag.

**How it showed.** It takes a restore in which the added seats are a majority by themselves, such as one seat into three or three into seven.

1. Stop the log, run `log seats 3 --offline`, and enroll seats 1 and 2. Put seat 0's folder on all three, describe each, and run `restore`.
2. Seats 1 and 2 adopt the epoch, and stay stopped. Seat 0 starts before it has adopted, as after a reboot. The old log resumes, and a borrower gets a proof.
3. Stop seat 0. Its `--adopt` is refused, since a replica has run on the copy. Start seats 1 and 2, whose pledges begin the epoch, and then seat 0.
4. `status` advises `log declare-gone --seat 0`, which succeeds. `log check` no longer finds the proof.

`status` then points to seat 0's `forked/`, and `log recover` takes the entries back from the proof.

Three seats into seven do the same if each earlier seat describes its own folder. After a clean stop those are equal, so `restore` accepts them. If two of them hold a copy of the third's folder, as the guide says, the old log waits and nothing is lost.

**Cause.** [The rule for restores](restore-into-more-seats-forked-the-log.md) counts a described host as one that has left the earlier history. But `--describe` left the folder in that history, and the epoch can begin without that host's pledge. Nobody has to put an old folder back.

| Option | Why not, or why |
|---|---|
| `restore` names too few added folders for a majority, so the epoch needs the pledge of an earlier seat | Not tried. The other added seats must start empty, and new hosts in the earlier seats need a rule of their own |
| A replica doesn't start on a folder that has a nonce | Not tried. An adopted folder keeps its nonce and must start, though it may be described again. And 0.5.0 left nonces in folders that went on serving |
| **`--describe` marks the folder, and `--adopt` removes the mark** | Built. No replica starts on a folder that has the mark and a nonce, so a described host has left the earlier history, whatever the rosters are. A copy of the folder keeps both files, and doesn't start either |

**Withdrawing.** The operator deletes the file `nonce`. That one step lets the replica start, and bars its folder from the epoch.

**Cost.** `--describe` is no longer a harmless look, which `--compare` is. A test that described folders serve on now withdraws them first. So does the fault run's restore, which describes every folder to find the furthest.

**Limits.** A withdrawal is the operator's word that the adopted folders have been emptied, and nothing checks that. The mark is in the folder, so putting an earlier folder back also lifts it. A description by 0.5.0 leaves no mark.

**Tests.** The last two in `crates/cli/tests/restore_seats.rs`.
