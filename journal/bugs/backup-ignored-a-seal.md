# A backup ignored a seal, and a restore took the dead branch

**Found by** a model that tested the fixes to the archive, the audit and the monitor.

**How it showed.** A backup was killed after a segment and before its piece. The log's disk then went back. The next backup passed, and a restore took the lost segment in place of the newer entries.

**Cause.** The archiver held the log only to the pieces' checkpoints. A restore took the longer of the sealed and the pieced history without comparing them.

**Fix.** The archiver holds the log to the last seal too. A restore takes a sealed history only if it begins with the pieces' tree. Otherwise the pieces came last, since no release stores anything that departs from one.

**Test.** `a_seal_without_a_piece_holds_the_log_and_never_displaces_pieces_that_differ`.
