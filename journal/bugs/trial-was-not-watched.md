# The trial of a bank's patience could outlast its 20 s

**Found by** a model that reviewed the tests. It was never released.

**How it showed.** `prove_slowly` had lost its bound on how long a connection with only a hello stays open. With a new bound, two tests failed.

**Cause.** The client didn't look at that connection while it asked for the rest of the bulk, and that step reads megabytes.

**Fix.** It looks whenever that step makes progress.

**Test.** `prove` in `crates/cli/tests/prove/slow.rs` stops the link two frames after the bank's limit or 20 s, whichever is less, and waits for the connection's end. The set-up's first steps take up to 2 MB, and the bound is never less.
