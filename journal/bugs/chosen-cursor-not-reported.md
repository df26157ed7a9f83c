# A cursor that the borrower chooses wasn't reported

**Found by** a model that tested the clients. Under `some`, no proof ties a cursor to the page before. Neither `template
check` nor a report listed it among the borrower's choices.

**Cause.** The list was made from first pages only.

**Fix.** It takes in the second page of each list by cursor, without a cursor that the proof ties.

**Test.** `a_cursor_that_no_proof_ties_is_named_as_the_borrowers_choice` in `crates/cli/tests/prove/follow_ups.rs`.
