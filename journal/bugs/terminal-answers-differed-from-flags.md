# At a terminal, a draft's answers meant something else than its flags

**Found by** a model that tested the clients. Freeing a key called `rest` freed every later value, and
`accounts.product.type` couldn't be held.

**Cause.** Typed answers went into the flags' sets, where `rest` is a wildcard and a name frees more than `rest` does.
Only listed names were taken.

**Fix.** Typed answers have sets of their own. A dotted name may be typed, and the draft fails if it is never applied.

**Tests.** `at_a_terminal_only_a_typed_word_frees_a_value` in `crates/cli/src/commands/template/questions.rs`.
