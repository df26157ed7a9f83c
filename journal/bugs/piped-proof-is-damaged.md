# `-o /dev/stdout` piped a damaged proof, and exited with 0

**Found by** a model that tested the command.

**Cause.** The proof and the line "Wrote …" went to one pipe.

**Fix.** Every command refuses, before it sends anything, an output that is the pipe or file of its standard output or error. The message says how to use another descriptor. `/dev/null` still works.

**Test.** `a_proof_is_piped_only_apart_from_the_commands_messages` in `crates/cli/tests/proofs.rs`.
