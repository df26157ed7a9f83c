# Knowing that a store is whole

**Replaced in part.** The checks of fjall's files went with fjall: see [sealed segments](sealed-segments.md). The mark, the comparison of trees and the rebuilding remain.

## The problem

Deleting `ledger/keyspaces/3/current` from a stopped follower forked it. fjall deletes a keyspace without its marker, we
created it anew, and the replica then took a logged commitment for a new one. A journal that was cut short lost confirmed
entries of a lone replica, and `log audit` found nothing. Both passed [our fuzzing](damaged-folders.md), which compared
entries and accepted any prefix. On 2d25561 all six tests in `tests/cluster/damage.rs` fail: one with "entry 705 differs",
one because the cut journal opens, and four because nothing is ever noticed or mended.

## Lost rows

Checking for keyspaces is easy. The hard case came from reading fjall's recovery: keyspaces share a journal and are flushed
at different times. If the entries and the snapshot have reached tables and the index hasn't, a lost journal leaves a ledger
with the right tree and a hole in its index.

| Option | Why not, or why |
|---|---|
| A seal in each keyspace, at each snapshot | A lost older journal leaves the newest seal in place |
| Compare row counts | fjall's quick count includes rows written twice, so it can hide a hole |
| Keep our own list of journals and their lengths | fjall deletes journals when it likes, and we can't tell that from a loss |
| Check every row at each start | Hours at a billion entries |
| **Check the rows of as many entries as journals can hold** | Chosen: 2²⁰. Older rows are in tables, whose loss fjall notices. The same routine is the scrubber |

Only the last was built. It has a price: with 1.6 and 2 million entries, under 8,000 attestations a second, a follower
was back in 3.1 and 2.4 s against 1.2 and 0.6 s (development builds, with three replicas and the load on eight cores).
That doesn't grow further with the log.

The file `current` turned out to hold its manifest's checksum, which fjall writes and never reads. We check it before fjall
opens the folder, which keeps damaged manifests from the code that panicked on them.

## Lost batches

A journal's torn tail is normal after a crash, so the evidence has to lie outside it: a file with the id of the last batch
acknowledged. It is raised after the journal's sync and lowered before a truncation, so it never accuses a sound log.
Syncing it too would double the syncs on a receipt's path. Replicas that have others to ask only write it. A lone one syncs it.

The label keeps version 1 and gains a key that 0.1.0 ignores, so that a folder can go back a release.

## A differing tree

The replica used to log a mismatch when asked to cosign. Halting there would be wrong: the leader may be the one that forked,
and would take all its followers down. Only a checkpoint that a quorum signed is proof, and gossip brings one four times a
second. In between, both sides of a mismatch serve no reads. Two cases needed more than comparing hashes:

- Under load a follower is always behind the newest checkpoint, and used to ignore it. It now keeps one until it gets there.
- A replica that wrongly refused an entry never reaches that size on an idle log. So a checkpoint comes with Raft's position.

## Repair

| Option | Why not, or why |
|---|---|
| Fetch only the damaged rows | fjall can't drop one table, and its compaction would still fail on the bad block |
| Wait for a leader's word, then delete | A waiting replica bears no witness, so three would stay halted after a power cut |
| **Move the contents aside, and rejoin as an empty replica** | Chosen. That path is already tested and modelled, and nothing is destroyed |

One flipped bit thus costs a whole copy: 7 s for 1.2 million entries in one trial, which the scrubber had found after 55 s,
and by extrapolation hours for a billion. My first version left as soon as the scrubber found anything, so harmless damage
on a second replica could have halted the log during the first one's repair. It now waits until it can be spared.

The scrubber reads table files itself, since a read through fjall may come from its cache. That uses an interface that fjall
hides from its documentation; the test with a flipped bit is the guard when fjall is upgraded.
