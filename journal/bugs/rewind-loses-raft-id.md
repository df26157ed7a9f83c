# A crash inside a rewind cost the replica its Raft id

**Found by** [a review](../reviews/changing-seats.md).

**How it showed.** It didn't. Most seats may rewind at one moment, and a power cut then would have needed a restore.

**Cause.** The label was moved aside before the new one was written.

**Fix.** A copy of the label is written first and renamed last, and the next start finishes the job.

**What the fix broke.** `--adopt` left that copy in place. If such a folder was chosen for a restore, each seat set it aside at its start and took the old label. Nothing was erased, but the restore failed. `--adopt` now removes it.

**Tests.** `crates/log/src/store/tests/folders.rs`, and `a_copy_that_was_about_to_be_rewound_restores_the_log`.
