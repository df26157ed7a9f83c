# After a power cut, damage passed for a torn end, and the batches behind it were erased

**Found by** reading, and then shown by a model that tested the log on real processes.

**How it showed.** Three proofs had one holder left. After a power cut its journal had one flipped bit, in an empty batch ahead of them. The log resumed without them, and nothing was set aside.

**Cause.** Any bad record in the journal's last file counted as a torn end. Only the mark (`confirmed`) could contradict that, and it wasn't synced. The next write cut the file.

**Fix.** Three parts.

- The mark is synced after the journal and before any acknowledgement. A start raises it too, since Raft acknowledges the batches that it finds without writing them again.
- Each write begins with a record that holds its own offset. A bad record with such an opening behind it had been synced, so it is damage whatever the mark says. The record is a truncation at an index that no log reaches, so earlier releases read past it. In their journals, which have no openings, any sound record behind a bad one means damage.
- `store/discard.rs` is the one function that takes batches or sealed entries out of a replica's files. It moves a torn end to `torn/`. A restore from a damaged journal also keeps the entries behind the damage, for `lost/`.

`RaftLog::check_end` is the one judgement, for a start, `--describe` and `log recover`.

**Wrong guesses, and what was rejected.** "A bad record with sound ones behind it is damage" would halt a log after an ordinary power cut, since a disk may keep a write's later sectors alone. Openings alone need no second sync, but leave out the last write, which may have been acknowledged. The two syncs can't overlap: a mark that landed first would make a real tear look like damage.

**Cost.** A second `fdatasync` in each write of Raft's log, so a disk's share of a receipt's time about doubles. On this busy machine, the median of 300 such writes alone went from about 0.35 to 0.61 ms. That [failed proofs on slow disks](second-sync-failed-proofs.md). Each write is 23 bytes longer. A journal of an earlier release that really was torn out of order is rebuilt.

**Tests.** In `store/tests/last_copies.rs`: `no_flipped_bit_in_an_acknowledged_write_passes_for_a_torn_end`, its honest twin `a_write_that_was_torn_out_of_order_needs_no_operator_and_its_bytes_are_kept`, and the three beside them. The simulated disk now tears writes in any order. The tester's script no longer shows the bug.
