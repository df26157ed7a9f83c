# A template could have one POST of the borrower's sent many times

**Found by** an earlier fix, which [left `repeatable` open](one-post-sent-for-each-copy.md), and by a model that tested the
clients. It listed one POST eight times with `own_keys`. The refusal showed one body, and `--allow bodies` sent all eight.

**Cause.** `repeatable` was the template's word alone, so a POST was sent again after a failure, for a lookup, and for each
independent fetch. And a body of the template's own skipped the rule that one request vouches for one.

**Fix.** The prover takes a request that may act for unrepeatable unless the borrower gives `--allow repeats`. It runs a
copy of the template with that one flag changed, so sharing, lookups and retries all follow without knowing why. A template
that needs repeats is refused before anything is sent. The refusal for own bodies lists all of them. The flow allows
repeats, as it does reads, since the marketplace has signed the template and the first screen lists every body.

**Cost.** Without the flag, a template's POST shares no session and fails if its notary does after it has left. Plain
GraphQL queries are spared.

**Test.** `a_templates_post_is_sent_again_only_on_the_borrowers_word` in `crates/cli/tests/prove/advice.rs`, and in
`crates/requests/tests/sending.rs`, `a_post_goes_to_two_notaries_only_on_the_borrowers_word` and
`one_post_vouches_for_one_body_of_the_templates_own_and_each_is_shown`.
