# A restart with ten billion entries' files

**The problem.** A start synced every file, which took 15 s with the 152,588 files of ten billion entries. One `syncfs` had replaced that, and nobody had measured it.

`log-load --height 4` now makes such a log, of real segments with 16 entries each:

```sh
log-load --replicas 3 --notaries 2 --rate 1 --seconds 2 --entries 2441408 --height 4 --rounds restart --repeat 8
```

| Log | From the start of a killed follower until it votes again |
|---|---|
| Empty, six runs | 0.33 to 0.62 s |
| 152,588 files, eight runs | 1.06 to 1.41 s |

That is a release build of e1962b7b, on 32 cores at a load of 400, with the folder in the kernel's cache. It is within the 2 s that were asked for, so nothing was changed.

By reading, what still grows is the catalog, of about 110 bytes a file, the tree above it, and up to three listings of the folder. Leaving the check for missing files to the scrub would save one listing, but a replica would then serve for a while without knowing of them. A cold cache wasn't measured, and `syncfs` also waits for whatever other programs have written to that file system.
