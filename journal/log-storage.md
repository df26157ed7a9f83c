# A log of any length, in constant memory

**Replaced in part.** The database described here has been replaced by [sealed segments](sealed-segments.md).

## The problem

The rules need to know about earlier entries: a session's digest, a key's standing. The log never shrinks, a restart must stay quick, and an empty replica must catch up while the others carry on.

## Where the judge's state lives

| Option | Cost |
|---|---|
| Tables of recent ids and active keys in memory, saved in Raft's snapshot | Bounded by the 15-minute window, but that is 9 million ids at 10,000 a second: about a gigabyte (an estimate), to be written with each snapshot and read at each start |
| **No tables. The judge asks the index that lookups need anyway** | Measured at 3 µs for a commitment and 8 µs for an attestation, writes included and signature excluded |

The second also gives a late retry its receipt, where a table would have forgotten the id. Session ids begin with their time, so the index grows at its end.

The newest sessions have since been [put in memory as well](log-latency.md), in front of the index.

It makes every row a function of the committed entries. Writing a row twice or early is then harmless, provided that reads ignore rows beyond the head. Three things follow:

- Applying needs no transaction and no sync. After a crash the head goes back to the last snapshot, and the same rows are written again.
- A snapshot is a size, a tree hash, a time and the revocations.
- Catching up is the same write, ahead of the head, in chunks of 4,096 entries. It resumes after a crash or under another leader, and installing the snapshot only checks the hash and moves the head. It ran at about 160,000 entries a second beside a load of 20,000.

Raft's log is a second fjall database, because fjall stops all writers during a sync, and Raft syncs for every batch.

## The tree

Storing every node costs 64 bytes an entry. Storing from level 4 up costs 4, and a lower node is recomputed from at most 8 entries. The newest 32,768 leaves and their nodes stay in memory, so a fresh receipt reads no disk. A lookup of an old session, with its proof, takes 0.4 ms.

Flat tile files would be smaller still, and could be served as they are. They need their own crash handling beside the index's, and weren't built.

## What isn't flat

A start replays fjall's journals, which are capped at 64 MiB each. I had expected restarts to be equally quick at any size. They take 0.4 s on a new log and 1.5 s once the journals are full, and don't grow after that.

The tile library's path parser panics on `0/000.p/0` and on levels above 63, which a test of bad paths found. We parse paths ourselves, and use it only to spell them again.
