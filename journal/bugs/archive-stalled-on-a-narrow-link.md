# On a narrow link the archiver fell behind, or stopped for good

**Found by** a model that compared the product with outside stores.

**How it showed.** Under 1.9 Mbit/s a segment was cut off after 30 s each time. On 10 Mbit/s the archive was over 10 s behind every two minutes, and at each segment's end. A quiet log resent its whole tail.

**Cause.** The library's limit was for a whole transfer. Every 257th piece had the whole tail, and a step stored and read back a segment before any later entry.

**Fix.** Reads are timed by silence, and writes by size. Pieces merge only up to 2,048 entries. A running archiver lets a piece reach past a segment's end, and stores that segment beside the steps. While it catches up, it leaves a replica that takes 5 s for a read, where it used to wait 60 s. A reader of 0.6.0 takes those few seconds for damage.

**Test.** `no_step_of_a_running_archiver_sends_much_and_a_crash_before_a_segment_is_stored_loses_nothing`.
