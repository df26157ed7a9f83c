# A replica's start synced every file of the log

**Found by** a model that emulated a log of ten billion entries, which has 152,588 sealed files. A restart took 15 s.

**Cause.** A start syncs its folder, since a copy that was written over the original's files can't be told from it, and may still be in the kernel's cache. It did so file by file.

| Option | Why not, or why |
|---|---|
| Sync only what the stamp shows to be a copy | It misses the copy that looks like the original |
| One `syncfs` at every start | It waits for all that other programs have written to that file system, which a small log on a shared disk would pay for nothing. It also misses a part that is linked to another disk |
| **`syncfs` for a folder of over 1,024 files** | Built. That is from 67 million entries on. Links and folders inside it are still followed |

**Measured** from start to `/readyz`, for one replica of three, with 152,588 files of one byte added to its segments. The machine was very busy. Release 0.5.0 took 17.9, 46.4 and 19.6 s, and a development build with the fix 0.65, 0.95 and 0.64 s, in turns. The catalog didn't list those files, so reading a catalog of that size isn't in these figures.

**Left.** A start still lists the files and reads the catalog, which grow with the log. Other systems than Linux have no such call, and sync each file.

**Test.** `a_long_log_takes_no_more_syncs_than_a_short_one_and_its_links_are_still_followed`.
