# A recovery forgot the keys that were registered before the damage

**Found by** a model that tested the fixes to the archive, the audit and the monitor.

**How it showed.** A log was restored from an early backup. `log recover` on an archive that lacked one piece counted every attestation after that piece as invalid, on every run.

**Cause.** It looked for their signing keys in the objects after the damage and in the live log. The archive's sound beginning, which had them, was a separate source.

**Fix.** It also searches each of the archive's histories from its end, as far back as that differs from the live log.

**Test.** `an_archive_gives_the_attestations_after_a_lost_piece_whose_key_only_its_beginning_has`.
