# `template try` promised a proof of a 6 MB document

**Found by** a model that tested the clients.

**Cause.** The limit was checked on a proof's records, and a trial has none.

**Fix.** A trial gives the same check the least that its pages and documents can take in records. It can still pass a document within a few kilobytes of the limit.

**Test.** `a_trial_refuses_a_document_that_no_proof_can_hold` in `crates/proof/src/tests/shaped/documents.rs`.
