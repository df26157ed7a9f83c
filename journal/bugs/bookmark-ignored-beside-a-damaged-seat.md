# A notary's bookmark was ignored once a damaged seat answered

**Found by** a model that tested [the bookmark](two-old-disks.md), in four runs of four.

**How it showed.** Two disks were rolled back, and rightly waited for the third holder of an entry. That one had lost a small file, and set its folder aside. The log
then went on without the entry, and the last copy was deleted.

**Cause.** Once every seat answers, enough original folders may pass over one that is set aside. The bookmark had shown that they were old, but only the other rule asked.

**Fix.** Both rules ask, and both give notaries 2 s to speak. If every seat answers and none holds anything back, a replica that knows of more now warns as it goes on.

**Cost.** A log with no leader and a set-aside folder, or a straggler of a restore, resumes up to 2 s later.

**Test.** `a_folder_that_was_set_aside_is_not_passed_over_for_disks_that_hold_less_than_a_notary_has_seen` in `crates/log/tests/cluster/restore.rs`.
