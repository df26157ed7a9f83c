# Hosts that were described resumed the old log before they adopted

**Open.** Found at fc1ce5c3 by a model that tested the log, with real processes. It loses a returned attestation, though no disk is lost and no command needs a flag. It has no test yet.

**How it shows.** It takes a restore in which the added seats are a majority by themselves, such as one seat into three or three into seven.

1. Stop the log, run `log seats 3 --offline`, and enroll seats 1 and 2. Put seat 0's folder on all three, describe each, and run `restore`.
2. Seats 1 and 2 adopt the epoch, and stay stopped. Seat 0 starts before it has adopted, as after a reboot. The old log resumes, and a borrower gets a proof.
3. Stop seat 0. Its `--adopt` is refused, since a replica has run on the copy. Start seats 1 and 2, whose pledges begin the epoch, and then seat 0.
4. `status` advises `log declare-gone --seat 0`, which succeeds. `log check` no longer finds the proof.

`status` then points to seat 0's `forked/`, and `log recover` takes the entries back from the proof.

Three seats into seven do the same if each earlier seat describes its own folder. After a clean stop those are equal, so `restore` accepts them. If two of them hold a copy of the third's folder, as the guide says, the old log waits and nothing is lost.

**Cause.** [The rule for restores](restore-into-more-seats-forked-the-log.md) counts a described host as one that has left the earlier history. But `--describe` leaves the folder in that history, and the epoch can begin without that host's pledge. Nobody has to put an old folder back.

| Option, none of them tried | What it costs |
|---|---|
| `restore` names too few added folders for a majority, so the epoch needs the pledge of an earlier seat whose key isn't revoked. A seat that has resumed can't adopt, and one that has adopted makes the old log wait | The other added seats must start empty. The simulation's restores into more seats change |
| A replica doesn't start on a folder that has a nonce | The operator needs a way to withdraw a description, which must then bar the epoch as `--abandon` does |

**Until then,** disable the replicas' services from the first step of a restore until each host has adopted. If `--adopt` says that a replica has run on the copy, start no adopted folder. Begin again with `--compare` and `--abandon`.
