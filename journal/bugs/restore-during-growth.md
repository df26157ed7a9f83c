# A restore during a growth took an empty folder, or lost track of the added seats

**Found by** the simulation, with `--reseats`.

**How it showed.** In seeds 700170, 702832, 703340, 703342 and 910162, `--adopt` failed with "its log has no voter in this seat". In seed 700291 a seat stayed a learner for good.

**Cause.** In the five, the log had no entry yet, so all copies tied, and the simulated operator picked the empty folder of an added seat. `--describe` accepted it, so the root signed an epoch that nobody could adopt. In the sixth, the restore made voters of seats that had never joined, so the membership had no address for them, and nor had the earlier seats' configurations. One of them led, and a replica that needed the leader couldn't call it.

**Fix.** `--describe` refuses a folder without a log. A seat that the membership has no address for tells each replica that doesn't call it.

**Cost.** Nothing in a log whose seats all call each other.

**Tests.** The simulation's case `restored-growth` plays both.
