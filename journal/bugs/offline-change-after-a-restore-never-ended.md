# After a restore, a change of seats that was signed offline never completed

**Found by** a model that tested the operator's tools.

**How it showed.** `log seats` exited with 75 for ever, saying that the change was for another epoch.

**Cause.** The record named the last epoch that was seen to begin, which an unconnected machine never sees.

**Fix.** The root signs one record for that epoch, and one for each that it has signed since. The connected command sends the one that fits. If none does, it exits with 1 and names the folder to carry.

**Wrong guesses.** Signing for the highest record alone fails in the same way if that restore was given up.

**Cost.** An optional field in `change.json`, which an earlier release refuses.

**Test.** `a_machine_that_never_saw_a_restore_begin_signs_a_change_that_completes` in `crates/cli/tests/seats.rs`.
