# `log list` took no registrar's name

**Found by** a model that reviewed the registrar.

**How it showed.** After the theft of a registrar's key, each of its notaries had to be listed by a name that the thief chose.

**Cause.** The log's index has only hashes of whole names.

**Fix.** If no notary has the name, the command reads the whole log for a registrar's. A new term in the index would have missed every stored segment.

**Cost.** So does a mistyped name, after a note that says so.

**Test.** `the_log_lists_proofs_by_their_registrar` in `crates/cli/tests/prove/leases.rs`.
