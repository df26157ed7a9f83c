# The keys of replaced replicas signed proofs of any date

**Found by** a model that reviewed the log and the keys.

**How it showed.** With the retired keys of a majority of seats and a notary's key, a thief ran a log of their own. Lenders
accepted its proofs, of any date, even with the newest `trust.json`. A revocation by index was no better, since the thief
chooses the index.

**Cause.** A retired key goes on vouching for the receipts that it signed, and nothing said when that ended.

**Fix.** `revoke` notes in `trust.json` when the log had shut each key out. A receipt is refused if all its signers had left
over an hour before the session. [dated-retirements.md](../dated-retirements.md) has the design and what remains.

**Wrong guess.** An earlier attempt stopped at the idea that the root must sign the date, which needs its key twice.

**Cost.** Once a majority's worth of replica keys is revoked, `trust.json` has version 3, which release 0.3.0 can't read.

**Tests.** `keys_of_replaced_replicas_sign_for_no_later_session` in `crates/cli/tests/revoke.rs`. Its honest twins are
`retired_keys_that_a_restore_brings_back_lose_their_dates` there, and `a_receipt_needs_a_signer_that_still_held_its_seat` in
`crates/trust/tests/evidence.rs`.
