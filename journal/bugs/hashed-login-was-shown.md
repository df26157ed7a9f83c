# A login that was hashed or encoded twice was shown

**Found by** a model that reviewed the search for logins. It was a known issue.

**Cause.** The search knew one layer of hex or Base64, and no hash.

**Fix.** A secret's needles now include each pair of those encodings, up to 512 bytes of secret, and five hashes, whole and cut. Templates can't read them either, since veils come from the same search. A hash with a salt or a key can't be known.

**Tests.** `a_login_is_refused_when_it_is_encoded_twice_or_hashed` in `crates/proof/tests/honest/logins.rs`, and `a_login_that_the_bank_encodes_twice_is_not_shown`, which was expected to fail.
