# A trial counted one fetch of a document

**Found by** a model that tested the clients. With two notaries, a PDF of 2.2 MB passed `template try` and gave no proof.

**Cause.** The limit of 4 MiB is on all of a proof's sessions, and the trial measured one set of pages.

**Fix.** It multiplies by the fetches, and the error says that each counts. A limit for each set would let the honest case
through, but would also multiply what one proof can cost a verifier.

**Test.** `a_trial_counts_a_document_once_for_each_notary` in `crates/proof/src/tests/shaped/documents.rs`.
