# One wrong revocation list refused proofs after its file was mended

**Found by** a model that reviewed the verifier's assumptions.

**How it showed.** The service once loaded a list of an authority with the bank's issuer's name and another key. From then on it refused that bank's proofs, and blamed the borrower.

**Cause.** A list was known by its issuer's name alone, and the newest was kept with its signature unchecked. It can't be checked at loading, since the issuer's key comes with the proof.

**Fix.** A list is known by its issuer's key too. One that names another key than the chain's is passed over if its signature fails. So is one that is only remembered, which nobody could mend. Any other wrong signature is the lender's fault, and gives 503.

**Rejected.** Passing over every list whose signature fails. A damaged list of a root's would then hide a revoked issuer.

Two more of the lender's faults were put right. `/readyz` now fails while `--cacert` or `--crl` can't be read, and a query without a template's value gets 400.

**Tests.** In `crates/cli/tests/proofs/service.rs`: the second half of `a_revoked_certificate_stays_revoked_…`, and the ends of `a_file_of_revocation_lists_that_is_cut_…` and `a_templates_values_are_the_requests_own`.
