# With two syncs an append, proofs failed on slow disks

**Found by** a model that tested [the fix that added the second sync](damage-passed-for-a-torn-end.md).

**How it showed.** At 2.2 s a sync, two proofs of three failed, where the last release proved in 7 s. The simulation missed it, since it charged one sync for each write. Charged for both, 11 of its 20 runs with slow disks failed.

**Cause.** Four things added up.

- A write waited for both syncs of the one before it.
- Empty batches took up all four places for batches under way, so an entry also waited a whole commit for one.
- A commit that outlasted its clients' patience wasn't timed, so that patience never grew.
- The leader gave up after 3 s without a commit, or 2 s of a busy disk, though every successor was as slow. Each election cost more syncs.

**Fix.** The mark's sync is a job of its own, beside the next write's. Nothing is acknowledged before it, as before. With slow disks, more batches may be under way, spread over the commit. Every commit is timed. A replica whose disk has been slow shows itself as unfit, and a leader gives way quickly only to voters that are fit.

**What is left.** On real processes a proof now takes under 10 s at 1.6 s a sync, where it took 35 to 40. At 2.2 s it still fails, since a notary gives both appends 10 s together, and their four syncs alone take 8.8.

After 0.8 s of silence an election takes two syncs in turn, and a receipt at least two more. So no detection keeps the log's limit of 2 s once a sync takes 300 ms.

**Cost.** One more change of thread for each write. If most followers are unfit, a leader whose batches get nowhere stays for 15 s and not 3.

**Test.** `a_running_log_goes_on_though_syncs_take_two_seconds`, with its limits unchanged.
