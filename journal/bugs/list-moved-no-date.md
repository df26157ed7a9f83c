# From `lost/` alone, `log recover` moved no retirement's date

**Found by** the model that [fixed this for whole folders](recovered-folder-kept-a-signers-date.md).

**How it showed.** A history that had forgotten a replica's retirement logged a session. The command took it back from a list in `lost/` or `overwritten/` and succeeded, but lenders still refused what that replica had signed.

**Cause.** A list held only entries, so it was taken to know every revocation that the restored log had.

**Fix.** A second record in each list says which roster was signing, and which revocations the replica held. Earlier releases read only the first record. If the second is damaged, the command takes the entries and exits with 1.

**What was rejected.** Moving every date would let all keys that were ever retired sign up to the recovered session's date. Failing whenever a date might matter would fail every recovery in a fleet that has ever replaced a replica.

**Cost.** About 35 bytes for each revocation, in each list.

**Lists of an earlier release** have no such record, so they still move no date. The command used to exit with 0 all the same. Now it names each session that a date may refuse, and exits with 1 until it is given those proofs. Only such lists, and folders without a snapshot, pay that price.

**Tests,** in `crates/cli/tests/recover.rs`: `a_list_whose_history_lacked_a_retirement_moves_that_replicas_date`, `a_list_whose_history_knew_of_a_retirement_leaves_that_replicas_date` and `an_earlier_releases_list_moves_no_date_and_names_the_proofs_that_a_date_may_refuse`. They use `overwritten/`, since in two attempts to stage `lost/` the returning seat set its whole folder aside. `lists_keep_what_all_their_histories_knew_and_damage_to_that_is_noticed` follows the record into `lost/`.
