# Every place where the log deletes

The rule is that no surviving copy of a confirmed entry is erased. A model that wrote none of the code read [the last reviewer's fixes](reviewers-fixes-0.5.0.md),
and listed each call in `crates/log` and the command that removes, truncates or replaces what can hold entries.

## The list

| Place | What goes | Why the log has it |
|---|---|---|
| `spare::delete` | `damaged/` | The log has the trees of its snapshot and of `seen`, and it has followed a leader since the log's last outage. **Fixed:** having heard of that outage was enough |
| `folder::set_aside` | A part of the same name that lies aside | Only a small file that a power cut left under both names. **Fixed:** contents whose note had been removed were overwritten by the next |
| `Folder::draft` | Parts without a label | They have no batch but the founders'. **Fixed:** a draft that 0.4.0 had left was believed |
| `migrate::discard_copy` | `entries/` and `batches/` under a label of format 1 | They are a copy of the databases beside them. **Fixed:** they went even if only the label was old |
| `Folder::reopen` | The databases of format 1 | Their copy has given the snapshot's hash, and is durable |
| `lost::keep`, `lost::settle` | `unchecked/N` | Each entry was found in the log, or is in `lost/N`. **Fixed:** a second list for one term was dropped, even if the first was shorter or unreadable |
| `lost::keep_unread` | Nothing | **Fixed:** one damaged list replaced another |
| Raft's truncation, and the purge and `Ledger::install` for a leader's snapshot | Batches, and the head | `Salvage::guard` comes first. It sets the folder aside, or copies the batches to `unchecked/` |
| Raft's other purges, and `SnapshotFiles::save` | Old batches and tails | A durable snapshot and sealed segments hold them |
| `Archive::rewrite` | A segment's file | The new one has the same hash |
| `adopt` | Batches that the snapshot overrules | Raft had removed them, after that guard |
| `back_up` | The last snapshot | The replica has shown the backup's hash at its size |
| `Archive::prune`, `Mirror::open` | An audit's old segments, and its empty draft | The audit has just read them from the log. Its folder is no backup |
| `Archive::keep_first` | Segments beyond the head | **Open.** An unfinished catch-up or backup copied them, and the log may have lost them since |
| `files::append` | What follows a file's last sound record | Nobody was told of it, or the mark would show damage. **Open** if a power cut has also left the mark behind the damaged batch |

`relabel` and `adopt` remove only small files without entries. The command deletes keys, markers and the demo's temporary folder, and replaces only the outputs that it is given.

## Why the last batches are judged by their term

Looking up each of their entries in the log would be the direct test. But batches also hold refused and unconfirmed entries, and only a ledger that opens can tell those apart, so ordinary damage would raise lasting alarms.
A batch of a later term than the last outage shows that the folder passed `Salvage::guard` afterwards. Four files can show that term, so damage to any one still mends by itself.

## Also changed

- A `damaged/` that stays is named by `status`, raises `ReplicaKeepsLostEntries`, and is read when `log recover` is given its data folder. The alarm waits for the first scrub, since an earlier one would sound for all ordinary damage.
- In a restored log, a folder whose label was damaged stayed for good. Its file `seen` now gives its epoch.

## Trials

| On real processes | Outcome |
|---|---|
| Three folders went back. One seat got its later folder again, with the log's `starts`, an old `seen` and a damaged mark | Before the fix it was deleted without an alarm, and with it the entry. Now it stays, and `log recover` takes the entry back |
| The same, killed at each of a thread's first 40 syncs, which span the setting aside and the new draft | `batches/` and `entries/` lay in `damaged/` byte for byte, each time |
| Ordinary damage, killed twice inside the deletion | Nothing was left, and there was no alarm |

Each fix in the list has a test in `crates/log/src/store` that was seen to fail without it.
In the simulation, 60 new seeds each of `damage`, `forward` and `rollbacks` broke no promise.

## The last cases, staged

`store/tests/last_copies.rs` stages the two open deletions, and `log recover` on a folder that is itself damaged. All three were real.

**Reading a damaged folder: partly fixed.** Entries need no label, so a folder is now read without one, as `lost/` always was.
We had guessed that a damaged journal was refused. In fact damage in its last file passed for a torn write: the command read up to it and succeeded, which the guide takes as leave to remove the folder.
Now the journal is compared with the mark. The command takes what it can read, finishes the other sources, and fails. With a mark that is damaged or stale too, it still can't tell.
Reading past a damaged batch, or without the snapshot, stays open: entries are judged at their position, so it needs a second reader that finds records and keys without a ledger.

**`files::append`: open.** To the log this is a disk that has gone back, which the recovery rule covers while another holder's disk is intact.

| Option | Why not |
|---|---|
| Call a sound record after an unsound one damage | One write has many records, and a power cut can keep a later page and lose an earlier. Nothing marks where a write ends, so ordinary cuts would cause rebuilds |
| Copy such records to `unchecked/` | The same torn write would raise a lasting alarm |
| Mark the end of each write | It changes the format |
| Sync the mark, as a log of one or two does | A second sync in every commit. Not measured |

**`Archive::keep_first`: open.** The segments are a copy that no quorum counted. They are the last only once every holder has lost them or been given up.

| Option | Why not |
|---|---|
| Drop only segments that the log has too, and put the rest in `lost/` | No signed hash vouches for an unfinished copy. A lying replica could fill the disk, and put commitments before the root key |
| Have a backup refuse to go on | `log recover` reads nothing beyond a folder's snapshot and batches, for the same reason, so the segments would be of no use |
