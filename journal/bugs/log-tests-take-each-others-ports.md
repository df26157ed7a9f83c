# The log's tests and other clusters took each other's ports

**Found by** running the log's cluster tests twice at once. Seven tests failed in each run, and a test of `revoke` failed in a CI run beside them.

**How it showed.** A replica couldn't listen, since its address was in use, and its test gave up after 90 s. No product code was at fault.

**Cause.** The tests counted ports up from a number that came from their process id, and only checked that each was free at that moment. Another process
could take one before its replica started, or while it was down. CI runs other clusters beside them, from the same range.

**Fix.** They hold the first UDP port of each block of 32, as `cluster up` does.

**Test.** None of its own. Three runs at once now pass.
