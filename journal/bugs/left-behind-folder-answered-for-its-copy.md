# The folder that a move left behind answered for its seat

**Found by** a model that tested the newest changes to the log's store.

**How it showed.** A seat's folder was copied to a new volume. After a power cut the seat started on the old folder, and another seat's disk had been rolled back. The log resumed at once, without a confirmed entry that the unmounted volume held.

**Cause.** [The rule that lets a copy answer for its original](moved-folder-was-no-answer.md) was symmetric, so the original answered for its copy too. No release had that rule.

**Fix.** A folder that takes itself for the original and for a voter stands in for no id that its own log doesn't list as a voter.

**Wrong guesses, and what was rejected.** Refusing every original that votes would also refuse a copy that has caught up in the midst of its swap, when both ids are voters.

**Cost.** A whole-disk snapshot from before a move looks the same, so the log waits for that seat, as it did in the last release. A folder that is moved again before it has had a vote [still answered](middle-folder-answered-for-the-last.md).

**Test.** `the_folder_that_a_move_left_behind_is_no_answer_for_its_copy`.
