# A folder from before a restore answered for its seat

**Found by** a model that reviewed the epochs.

**How it showed.** An entry had two holders of three. After a power cut one was rolled back, and the other started on the volume that it had had before a restore. The log resumed without the entry, though that seat's later volume was intact.

**Cause.** Any folder of an earlier epoch counted as an answer, so that a seat which missed the restore wouldn't hold up its first start.

**Fix.** It counts only if its seat can't have voted in this epoch. A seat gets a vote by adopting the copy, or by a later membership. So as many voters must answer as the record names folders, and no membership may lie beyond the copy's end. `--adopt` writes that end to the file `copy-end`. That proved [too strict](late-seat-halted-after-another-joined.md), and the copy's ids have replaced its end.

**Wrong guesses, and what was rejected.** Asking the host whether it had adopted fails when the whole earlier host comes back. The pledges name only a majority of the adopters.

**Cost.** After a power cut such a folder needs `declare-gone`, as an empty one does. So does a seat that missed a restore which an earlier release adopted.

**Test.** `a_folder_of_an_earlier_epoch_is_no_answer_for_a_seat_that_has_voted_since`, for a seat that adopted and for one that joined later with no operator.
