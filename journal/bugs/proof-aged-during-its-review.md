# A proof that had grown too old during its review was shared

**Found by** a model that worked on reports. The marketplace refused the proof, and by then the login was wiped.

**Cause.** The age was checked when the pages came, and for stored proofs, but not at the press of Share.

**Fix.** That press checks it too. The flow then says so, keeps the login, and offers to read the pages anew.

**Test.** `a_proof_that_grows_too_old_during_its_review_is_made_anew` in `crates/flow/src/tests/phones.rs`, which had been expected to fail.
