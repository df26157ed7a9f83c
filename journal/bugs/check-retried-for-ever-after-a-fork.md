# After a fork, `log check --witnesses` only ever said to try again

**Found by** a model that reviewed the monitor.

**How it showed.** By reading: the monitor signs nothing after a fork, which a lender couldn't tell from a slow witness.

**Cause.** The monitor served only its last note.

**Fix.** It says so in a header of `/checkpoint`, and the command then exits with 1. The header needs no signature, since a monitor can already refuse. A thief of the monitor's key can still mislead witnesses: they take one key's word by design.

**Test.** `a_fork_behind_a_stopped_monitor_is_reported_and_never_signed`.
