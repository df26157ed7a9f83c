# A 0.4.0 leader stored batches that upgraded replicas couldn't read

**Found by** `faults run --only upgrade` with release 0.4.0.

**How it showed.** An upgraded replica set its folder aside as damaged, and then stalled at the old leader's batches.

**Cause.** One bit of a signature says that a key digest follows. Release 0.4.0 ignores what follows a request, so it stored the marked signature without
the digest, and then refused the entry. This release looked for the digest in that batch. A notary checks the replicas' releases only at its start,
so it took an old replica that was silent then, or a downgrade.

**Fix.** Such an attestation travels in a new kind of request, which 0.4.0 can't read.

**What is left.** A notary that cheats can still send 0.4.0 such a signature.

**Test.** The one in `crates/log/src/protocol/message.rs`.
