# Backups of a running log

**The problem.** A backup took two passes of `rsync` around a stopped replica. That used up one of the log's two spare seats, needed a flag to be
[correct](bugs/rsync-skips-a-changed-file.md), left no usable copy if the second pass was cut off, and checked nothing.

| Option | Why not |
|---|---|
| Copy a running replica's files in a safe order | It races with purges, merges and new tails, needs the replica's host, and copies any damage |
| Have the replica make hard links, as RocksDB's checkpoints do | That still needs `rsync` and the host |
| Keep the audit's ledger unpruned | It judges every signature again, at 100,000 entries a second, and lacks Raft's members |
| Fetch entries as a replica does when it catches up | Chosen. Only this was built, and its speed wasn't measured |

The catch-up already stages entries beyond the head, keeps sealed segments across a crash, and moves the head in one rename. So a backup is a data folder
with a snapshot and no batches, which a restore could already open. One new request gives the snapshot and a signed checkpoint that covers it.

- Under load the signed tree is often ahead of the snapshot. So the entries are fetched up to the signed size, and both hashes are checked.
- A snapshot lists the revocations, and its hash doesn't cover that list. A replica could have left one out, and a restore would have let that key back in.
  The list is compared with the entries.
- Log time and Raft's members have no signature. They are one replica's word, as in any copied folder.
- A log that doesn't begin with the backup is refused. A mirror would erase the only copy of lost entries just when it is needed.
- A later epoch is refused even if it kept every entry, since label and snapshot can't be replaced in one step.
- The label names no seat. A replica that started on a backup under a real id would be a rolled-back disk.
