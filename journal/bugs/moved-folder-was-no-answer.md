# A whole folder was no answer for its seat after it had been copied

**Found by** a model that tested the fleet under load. An earlier check of the promises had met the second case.

**How it showed.** The log waited for a seat that was running, and needed `declare-gone`. Either the power failed while a moved folder was asking for its seat, or a seat started twice from one backup.

**Cause.** A copy takes a new, random Raft id, and a testimony counted only under the voter's very id.

**Fix.** A copy's new id keeps 24 bits of the old one. A folder with those bits answers for the voter, as a backup under the same id does. It has no vote, so the other voters must be a quorum, and one of their logs must be as long as its own. Otherwise the log waits as before.

**Wrong guesses, and what was rejected.** Keeping the former id in the label would have mended only the first case, and would have needed a new message.

**Cost.** No format changes. Two unrelated folders of one seat pass for copies with a chance of 1 in 16 million. A folder that an earlier release renamed isn't recognized.

**Tests.** `a_power_cut_while_a_moved_folder_asks_for_its_seat_needs_no_operator` and `a_seat_that_starts_twice_from_one_backup_needs_no_operator`. The tester's script passes.
