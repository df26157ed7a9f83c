# Notaries admitted borrowers while the log could commit and not sign

**Found by** a model that tested the operator's tools.

**How it showed.** One seat of three had only a key of the next roster, and another crashed. Notaries stayed ready, and each session failed after the bank had had its request.

**Cause.** A notary asked only for a leader that commits. A replica without a signing key still votes.

**Fix.** A notary admits nobody once the leader's status has for 2 s shown too few seats that sign. A leader without a signing key hands over, since it would pass for one.

**Wrong guesses.** Going by the margin would refuse borrowers whenever a needed follower lags, though receipts still come. Having the leader call itself stalled would block `log seats`, which is the cure.

**Cost.** Such a log of three still has no seat to spare, so `safe-to-stop` allows none of the restarts that complete the change. Receipts pause during each.

**Test.** The end of `before_the_new_keys_sign_each_answer_goes_by_the_old_ones` in `crates/cli/tests/seats.rs`.
