# A restore used a second roster 1, and lenders refused every new proof

**Found by** a model that tested the operator's tools.

**How it showed.** The operator's folder was from before a change of seats. It signed that roster's number again, and the log was restored into it.

**Cause.** Rosters were compared by number alone, and a new number followed only the folder's certificates.

**Fix.** A new roster is numbered after any that was published, by the copies outside the folder, and `restore` refuses an earlier one. `--describe` and `--adopt` refuse a key whose number the copy has under another nonce. `log seats --after` then makes the next.

**Cost.** If the folder, the log's copy and both other places are all from before the change, only the lenders' file knows of it.

**Test.** `a_folder_from_before_a_change_restores_the_log_into_no_rival_roster` in `crates/cli/tests/seats.rs`.
