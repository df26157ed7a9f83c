# After a change of seats, a recovered proof never verified

**Found by** a model that tested the operator's tools.

**How it showed.** Clocks that were two hours fast dated a proof, and a restore lost it. After `log seats` and `log recover`, the new `trust.json` still refused it.

**Cause.** The command moved the dates of retired replicas, and not those of rosters. A merge took the earlier of a roster's two dates.

**Fix.** Both kinds of date now move and merge by one rule. A proof's receipt says which roster signed, and so does a data folder's snapshot. A list in `lost/` needed [a later fix](list-moved-no-date.md).

**Cost.** The earlier roster's receipts count up to that proof's date.

**Test.** `a_recovered_proof_outlives_a_later_roster_whichever_files_are_merged`.
