# A seat that missed a restore halted the log once another had joined

**Found by** a model that tested the log's latest fixes.

**How it showed.** Two seats of five missed a restore, and were declared gone. One returned and joined. After a power cut all five started, the last on its folder from before the restore. The log waited for a second `declare-gone`, though that seat had never voted in the epoch. Nothing was lost.

**Cause.** [An earlier fix](earlier-epoch-answered-for-its-seat.md) took any change of members since the copy as a sign that the seat might have voted, even a change in another seat.

**Fix.** Only that seat's ids count. A joiner always takes a new Raft id, so a seat whose ids are all the copy's hasn't joined. `--adopt` writes those ids to `copy-ids`, in place of the unreleased `copy-end`. A seat is known to have adopted if it answers under one of them, or as a moved copy of such a folder, or if the record has its pledge.

**Wrong guesses.** That the file would do. The seat that joined has none, and if its log is the longest, nobody else can be elected. So every replica also counts founders' ids as the copy's, and the record's pledges as adoptions.

**Cost, and what is left.** No released format changes. Two cases still need `declare-gone`, and lose nothing:

- The joiner alone has the longest log, and the late seat had been rebuilt before the copy was taken, so its id is no founder's. The adopters would have to send the joiner their ids, which takes a new message.
- An adopter whose pledge isn't in the record has since been rebuilt, or is unknown to a joiner with the longest log. The record names folders and not seats, so the late seat might have been that adopter. This has no test.

**Tests.** `a_seat_that_never_voted_in_the_epoch_halts_nothing_once_another_has_joined` and `a_joiner_with_the_longest_log_does_not_wait_for_a_founder_that_never_voted_in_the_epoch`. The earlier fix's test is unchanged. `known_issue_a_joiner_with_the_longest_log_waits_for_a_rebuilt_seat_that_missed_the_restore` shows the first case that is left.
