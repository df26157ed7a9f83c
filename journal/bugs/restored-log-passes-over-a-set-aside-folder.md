# A restored log went on without a folder that was set aside

**Found by** two models, which tested the core and the operator's tools.

**How it showed.** In a log that had ever been restored, one holder of an entry lost a small file and set its folder aside, and the other came back from a
backup. The log went on without the entry, and 10 s later the first deleted the last copy. A log that was never restored [waits](set-aside-folder-taken-for-lost.md).

**Cause.** An emptied folder names the first history, so in a restored log it answers as an outsider, and that answer didn't say that contents lie aside.

**Fix.** It does now, and holds a recovery back as a witness would. So does any outsider that isn't empty: a folder on which `--adopt` ran by mistake may be
the last holder too. Keeping the old label's history would not have done, since the label may be what is damaged.

**Cost.** A restored log waits in that case, as any other does. After a mistaken `--adopt` among copies, or folders of 0.3.0, the log waits until that seat is started empty.

**Test.** `a_folder_that_was_set_aside_is_not_taken_for_lost_in_a_restored_log` in `crates/log/tests/cluster/restore.rs`.
