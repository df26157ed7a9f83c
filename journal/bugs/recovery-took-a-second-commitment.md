# `log recover` took a commitment that the log had refused

**Found by** the model that made it [read past damage](recovery-stopped-at-damage.md).

**How it showed.** A journal held two commitments of one session, and damage wiped out the first. The command logged the second, with which the session's true proof would then conflict.

**Cause.** Batches hold refused entries too, and behind a gap a second commitment looks like a first.

**Fix.** Behind a gap that may hide a session, that session's commitment counts only with a valid attestation, and not if two digests are attested. That also brings back an attestation whose commitment lay in the gap. A batch that has kept its form and its session ids is no gap, since a rival in it can be seen. Proofs are taken before folders.

**What was left.** A notary could also sign the refused digest. [A later fix](recovery-took-a-second-attestation.md) no longer takes a signature for the log's verdict.

**Wrong guesses, and what was rejected.** A leader that kept rivals out of its batches would need a search for each entry, and couldn't take any until it had applied its predecessor's batches.

**Cost.** An honest commitment without an attestation is left out behind such a gap. Its session has no proof in that folder, and the log refuses it a new commitment in any case.

**Test.** `a_recovery_takes_no_second_commitment_though_damage_has_wiped_out_the_first`.
