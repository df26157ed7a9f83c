# A crash inside a rewind cost the replica its Raft id

**Found by** [a review](../reviews/changing-seats.md).

**How it showed.** It didn't. Most seats may rewind at one moment, and a power cut then would have needed a restore.

**Cause.** The label was moved aside before the new one was written.

**Fix.** A copy of the label is written first and renamed last, and the next start finishes the job.

**Test.** `crates/log/src/store/tests/folders.rs`.
