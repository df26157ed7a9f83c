# One junk object made the archiver send its tail for ever

**Found by** a model that tested the fixes to the archive, the audit and the monitor.

**How it showed.** With junk under a piece's name beyond the log's end, an idle archiver stored up to 65,535 entries twice a second, and logged nothing.

**Cause.** It stores the tail again whenever a piece is damaged, and no piece could replace that name.

**Fix.** Damage that outlasts such a step is logged, and starts no other.

**Test.** `junk_under_a_pieces_name_has_the_entries_stored_again_only_once`.
