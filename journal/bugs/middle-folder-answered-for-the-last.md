# The middle folder of two moves answered for its seat

**Found by** the model that fixed [the same fault for one move](left-behind-folder-answered-for-its-copy.md).

**How it showed.** A folder was moved, and moved again before it had a vote. After a power cut the seat started on the middle folder, and another holder had been rolled back. The log resumed without an entry that the last folder held.

**Cause.** Only a folder that took itself for a voter counted as left behind.

**Fix.** That condition is gone. A folder that its replica left where it is stands in only for voters that its own log lists.

**Cost.** A seat that starts twice from one backup looks the same, if the power fails after the second copy has taken an id and before it has caught up. The log then waits for `declare-gone`.

**Test.** `the_middle_folder_of_two_moves_is_no_answer_for_the_last`.
