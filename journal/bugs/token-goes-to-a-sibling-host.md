# `--allow HOST` sent the login to another tenant of that host's domain

**Found by** a model that tested release 0.4.0. With `--allow acme.payroll.test`, a template for `lender.payroll.test` got the token.

**Cause.** Hosts were compared by their registered domain, and the list of public suffixes knows few providers with tenants.

**Fix.** An allowed name covers itself and what is under it. A request that was pasted or seen covers only its own server. We found
the same fault in the link: a value from one host's response could go into another's path if the browser merely had cookies for that.

Its kin had the same shape. `--allow 'GET HOST/PATH'` covered any query, so the query is now part of the name.

**Cost.** A borrower who pastes a request to `www.bank.example` must add `--allow bank.example` for a typed token to reach `api.bank.example`.

**Tests.** `a_name_covers_what_is_under_it_and_never_a_sibling`, `a_request_that_was_pasted_or_seen_vouches_for_no_other_host` and
`a_get_is_sent_only_if_the_borrower_made_it_or_allows_it`, in `crates/requests/tests/sending.rs`.
