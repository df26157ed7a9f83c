# A seat that missed a restore halted the log once another had joined

**Found by** a model that tested the log's latest fixes.

**How it showed.** Two seats of five missed a restore, and were declared gone. One returned and joined. After a power cut all five started, the last on its folder from before the restore. The log waited for a second `declare-gone`, though that seat had never voted in the epoch. Nothing was lost.

**Cause.** [An earlier fix](earlier-epoch-answered-for-its-seat.md) took any change of members since the copy as a sign that the seat might have voted, even a change in another seat.

**Fix.** Only that seat's ids count. A joiner always takes a new Raft id, so a seat whose ids are all the copy's hasn't joined. `--adopt` writes those ids to `copy-ids`, in place of the unreleased `copy-end`. A seat is known to have adopted if it answers under one of them, or as a moved copy of such a folder, or if the record has its pledge.

**Wrong guesses.** That the file would do. The seat that joined has none, and if its log is the longest, nobody else can be elected. So every replica also counts founders' ids as the copy's, and the record's pledges as adoptions.

**Two more cases.** That fix left two halts. In one, the joiner alone had the longest log, and the late seat had been rebuilt before the copy was taken, so its id was no founder's. In the other, an adopter whose pledge isn't in the record had since been rebuilt, so the late seat might have been that adopter.

We guessed that these needed a new message. But each process's claim to its id already reaches every disk, and claims begin anew with an epoch. So a claim to one of the copy's ids shows an adopter for good, and adopters now pass the copy's ids on among the claims.

**Cost.** No released format changes. In a restored log each message of Raft has 12 more bytes for each seat that had been rebuilt before the copy.

**Tests.** `a_seat_that_never_voted_in_the_epoch_halts_nothing_once_another_has_joined`, `…_once_an_unpledged_adopter_is_rebuilt`, and the two tests `a_joiner_with_the_longest_log_does_not_wait_for_…`. The earlier fix's test is unchanged.
