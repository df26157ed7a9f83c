# `log seats` answered for a log that it couldn't reach

**Found by** a model that tested the operator's tools.

**How it showed.** With a folder from a backup and no replica in reach, it said that a log of five had three seats already.

**Cause.** It answered from the folder's own list.

**Fix.** It needs a verified checkpoint from the leader, signed by that many founding seats. With `--offline` it speaks only of the folder, and `complete` is false.

**Cost.** None.

**Test.** `a_log_that_does_not_answer_is_not_said_to_have_its_seats` in `crates/cli/tests/seats.rs`.
