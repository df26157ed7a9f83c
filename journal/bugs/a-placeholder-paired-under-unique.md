# A placeholder paired two people under `unique`

**Found by** a model that tested templates of JSON.

**How it showed.** The bank gave new customers `c-9999-9999`. Eve sent Ida's login with the second request, and was `valid` with Ida's funds.

**Cause.** `unique` turned off the readers' rule against one repeated digit.

**Fix.** In version 4 the readers keep that rule between different logins. The format has no field for this. So if a proof of such a template fails, the verifier tries the readers of 0.6.0, and a proof that only those accept is only genuine. A changed prover gains nothing by using them.

**Cost.** Stored proofs of such a template are only genuine, and 0.6.0 can't verify new ones. A false proof of one takes twice the work to refuse. A customer whose true id is one repeated digit gets no proof.

**Test.** `no_placeholder_pairs_two_logins_under_a_link_that_is_called_unique`.
