# A token inside a cookie of JSON in Base64 wasn't veiled

**Found by** a model that tested [the veil](template-reads-or-tests-the-login.md), as a lead.

**Cause.** The search knew all of the decoded cookie, but a page repeats only the token in it.

**Fix.** Each code in the decoded text is a secret, as in a cookie of plain JSON. A signed token with dots isn't decoded: its
claims are ids that honest proofs show, and log nobody in without the signature.

**Cost.** To show a long id that such a cookie holds takes `--show-credential`.

**Test.** `a_token_in_a_cookie_of_encoded_json_is_veiled` in `crates/proof/src/tests/shaped/secrecy.rs`.
