# A continuous archive

**The problem.** A backup ran hourly, so losing every replica lost up to an hour: seven million entries at the target. Each run also read the whole copy, which on a disk of 125 MB/s outlasts its hour after 16 days. The aim was 5 s of entries at most, and work only for what is new.

## The layout

| Option | Why not, or why |
|---|---|
| Upload the files of [a backup's data folder](live-backups.md) | Its catalog and tail are appended to, which S3 can't do, and its snapshot is replaced. Two writers would need a lock, and a second history would overwrite the first. Indexes are a third of its bytes, and a restore would have to trust them. Not built |
| C2SP tiles, with one `checkpoint` object | That object needs a conditional write, on which stores differ. Bundles of 256 are 40 million objects at ten billion entries, and each origin needs its own copy of all. Not built |
| The tail as the tree's peaks, each named by its hash | An entry is sent four times or more, and a history that merges two peaks deletes what an earlier one still needs. Not built |
| **Segments named by their hashes, and small pieces for the tail** | Chosen. No name has two contents, so there is no lock and nothing to overwrite. Histories share their segments |

`log backup` is now one step of the archiver, so the second writer and its full reading are gone. A data folder is made only when somebody restores.

**The writer is a reader.** My first sketch kept the writer's own state, and read each object back beside it. Instead a step ends by reading the archive as any reader would, and the next starts from that. So the reading back, the resuming after a crash, the noticing of a lost piece and the sharing of work between two archivers are one piece of code.

**A segment's name has the log's hash before and after it.** I first linked each to the hash of the segment before. A lying replica could then have had a false segment stored, and the true next one after it. Two objects would have had the same number and hash, and a reader walking backwards could have taken the wrong one.

**Signatures run ahead of the state.** A replica gives its state at *s* entries and a signed tree of *t*. A restore at *s* would leave a few entries as a lost history, and `log recover` would unpack the whole archive for them. So the point is stored for *t*, and is refused if anything but notaries' entries lies between.

**One round finds the replica.** The backup chose a replica and then asked the others. A replica that is cut off passes that for a minute, which a limit of 5 s can't bear. Each step now asks all, and takes the furthest of the first quorum.

**The library** is `object_store`, with `ring`. Without credentials it asks the host's metadata address, so we refuse first unless that address was named.

## Figures

`log-load --rate 1000 --seconds 35 --entries 2000000 --archive s3 --rounds steady,kill,pause`: 2,000 appends a second on five replicas, with SeaweedFS 4.18 on loopback. All ran on six cores of a development build, on a machine with a load of 250 to 380 whose disk compilers shared. The lag is the age of the oldest entry that any replica has committed and the archiver hasn't read back, so it overstates the loss.

| Round | A receipt's p99, ms | The archive's lag: p50, p99, longest, ms |
|---|--:|--:|
| Steady | 480 | 389, 972, 1,123 |
| The leader is killed | 377 | 376, 1,632, 1,983 |
| The leader is frozen for 3 s | 744 | 395, 2,958, 3,653 |
| Steady, twice, with `--archive folder --entries 10000000` | 175; 145 | 352, 803, 955; 388, 707, 781 |

The archiver sent 208 to 211 bytes for each new entry of 106, and used 0.03 to 0.04 of a core and up to 176 MiB, at either length. The first copy of ten million entries took 29 s.

In ten runs I killed the archiver and every replica at a random moment, and compared the archive with the longest folder, unconfirmed batches included. It lacked 165, 217, 303, 462, 661, 684, 705, 881, 962 and 1,243 entries: at most 0.62 s. The run with 962 had two archivers and crossed two segments, and left 13 pieces. An eleventh gave no figure, since the store had stopped answering and I hadn't kept its log.

A step every 250 ms would halve the lag. At 500 ms the requests cost about $2 a day at AWS's prices, and every kill met the aim of 1 s.

## What is left

- Segments are stored one after another, since that is how a later run knows that all but the last were read back. A first copy to a far store is bound by that.
- `--compare` and `log recover` unpack a whole history, though they need few of its segments.
- An old segment that a store has changed is found only by chance, or by `--check`.
- No real cloud's store was tried, and no link with a delay.
- SeaweedFS takes no object for 15 s after its start, which I first took for a slow first step.
