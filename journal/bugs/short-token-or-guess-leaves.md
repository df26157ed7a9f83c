# A short token, or the answer to a guess, could leave with a proof

**Found by** models that reviewed what templates disclose.

**How it showed.** A token under 16 characters, or one in small pieces, was shown unasked. An optional field learned whether a hidden value was a guess, and 62 such fields spelled out a login that the page repeated.

**Cause.** Only text that looked random needed consent, and nothing judged what was tested. We had decided against refusing a test of a value that holds a credential, since `a[href*=account]` tests the link to log out too.

**Fix.** [One check](../consent.md): free text and the outcome of an optional test need consent, and no credential may be tested.

**Tests.** `free_text_needs_consent_however_short`, `an_optional_test_needs_consent_whatever_its_outcome` and `no_test_may_look_at_the_login`.
