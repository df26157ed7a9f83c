# The test of a full listener failed by chance

**Found by** a run of CI on a busy machine. In `a_new_connection_takes_the_place_of_the_longest_idle`, the oldest connection
stayed open.

**Cause,** by reading. A connection's last activity was dated after its write. If the thread lost its core just then, the
client had used its next connection first, and that one looked older.

**Fix.** The time is taken before the write. The test is unchanged.

**Test.** `a_thread_that_is_held_up_after_its_write_makes_no_connection_look_newer` in `crates/net/src/idle.rs`.
