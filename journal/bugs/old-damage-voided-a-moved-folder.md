# A moved folder was no answer for its seat if an old `damaged/` lay in it

**Found by** a model that tested the log under random faults.

**How it showed.** A seat had rebuilt after damage, and its folder was later moved. The power failed before the copy had its vote, and the log waited for that seat though it ran.

**Cause.** A folder with `damaged/` and without a vote counted as one that is still rebuilding.

**Fix.** It counts so only if its log lists no voter of its own family of ids. A rebuild starts a new family.

**Cost.** None.

**Test.** `a_power_cut_while_a_moved_folder_asks_for_its_seat_needs_no_operator`.
