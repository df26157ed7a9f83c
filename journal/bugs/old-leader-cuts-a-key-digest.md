# A 0.4.0 leader stored batches that upgraded replicas couldn't read

**Found by** `faults run --only upgrade` with release 0.4.0.

**How it showed.** An upgraded replica set its folder aside as damaged, and then stalled at the old leader's batches.

**Cause.** One bit of a signature says that a key digest follows. Release 0.4.0 ignores what follows a request, so it stored the marked signature without
the digest, and then refused the entry. This release looked for the digest in that batch. A notary checks the replicas' releases only at its start,
so it took an old replica that was silent then, or a downgrade.

**First fix.** Such an attestation travelled in a new kind of request, which 0.4.0 can't read. But a notary that cheats could still set the bit.

**Fix.** In the log, an attestation with a key digest has a tag of its own, and any 64 bytes read as a signature. The extra request is gone.
Proofs keep the bit, since they hold only signatures that were checked.

**Tests.** The one in `crates/log/src/protocol/message.rs`, and `an_unchecked_attestation_reads_as_release_0_4_0_stored_it_whatever_its_signature`.
