# A file that stopped a replica wasn't named

**Found by** a model that listed the known halts.

**How it showed.** We made each name in a data folder unreadable, a folder, or a link to itself. For nine names the replica exited with only the system's error. With `superseded` it waited for ever, and blamed a restore that had never happened.

**Cause.** Reads named their files, but writes, syncs, the lock and tests for existence didn't. An unreadable `superseded` counted as one that tells of a restore.

**Fix.** Every small file is replaced through one function that names it, and the other places do too. An unreadable `superseded` fails the start with its name. A garbled one still halts, which is safe, and is logged.

**Test.** `a_file_that_keeps_a_folder_from_opening_is_named`.
