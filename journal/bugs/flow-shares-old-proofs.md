# The flow shared proofs that were already too old

**Found by** a model that tested the clients.

**How it showed.** With a `max_age` of 30 s, a borrower read the review for 20 s and shared while the marketplace was down. The next flow, 14 s later, delivered that proof in place of a new login, and `verify` refused it. The flow also offered to share a page from a cache, which `verify` refused too.

**Cause.** The flow never asked how old a lender would find its proof. A stored proof's lifetime counted from the press.

**Fix.** `Contents::age_when_fetched` applies the verifier's own checks of age at the time of the last commitment. If they fail, no review is shown. The borrower isn't offered a report of that failure, since it would tell that the bounds were met. Otherwise a stored proof's lifetime counts from the first review, less that age.

**A wrong guess.** The session's own time seemed the simplest start. But it is the notary's, and a phone's clock may be hours off, so only durations pass between them.

**Tests.** `a_stored_proof_ages_from_its_pages_and_not_from_the_press` and `a_cached_page_that_no_lender_would_take_is_not_offered_for_sharing`.

**Cost.** A marketplace that verifies with a longer `--max-age` than its template's must now say that in the template, if its bank's pages are cached. A proof that grows too old within its own flow is still delivered, and the marketplace refuses it.
