# A key that ended in a blank line was called malformed

**Found by** a model that tested files as people save them. `echo "$SECRET" > key` adds such a line.

**Cause.** The PEM parser follows RFC 7468's strict grammar.

**Fix.** Blank lines, blanks at a line's ends and a byte-order mark are dropped first, in the one function that reads keys.

**Test.** `a_key_is_read_as_an_editor_or_a_shell_has_saved_it` in `crates/trust/tests/evidence.rs`.
