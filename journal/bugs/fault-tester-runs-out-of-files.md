# The fault tester ran out of files in a mixed crowd

**Found by** us, in three of three runs of `faults run --short --mixed`, with a limit of 20,000 files.

**How it showed.** During `crowd`, 720 borrowers at once couldn't reach their bank, and promise 5 was reported as broken.

**Cause.** The tester's, and not the product's. Each connection took four timers for each simulated link that it crossed, and a timer is a file.
Most of those links add no delay, and their timers never ran.

**Fix.** A timer opens its file when it first has to wait. The crowd, the links and the checks are unchanged.

**Test.** `an_alarm_takes_a_file_only_when_it_waits` in `tools/testbed/src/link/alarm.rs`.

**A second fix.** In one more run, 4 borrowers still found no file. A route led each connection through a proxy of its own, which took two more sockets. It now
hands the connection to its link directly. The next run, timed and with the same limit, kept all five promises and the time limits, with 1,111 proofs.
