# After a restore was undone, one backup halted the log

**Found by** a model that tested [the file `superseded`](earlier-history-forgets-the-restore.md).

**How it showed.** The operator kept the earlier history by deleting `superseded` and `stamp`, as the guide then said. Later one replica started from a backup of the
restored history, and all five stopped for good.

**Cause.** Deleting the files left the dropped history the later one, and any folder that knew of it told the others again.

**Fix.** The guide now has one way to keep the earlier history, which is to restore from it. That begins a history later than both, so their folders have no say.

**Cost.** The folder must be copied to every host.

**Test.** `the_operator_can_keep_a_history_that_has_heard_of_a_later_one` in `crates/log/tests/cluster/histories.rs` brings such a backup back. Only the guide changed, so
it passed before too.
