# `template try` and `check` said less than a proof does

**Found by** a model that tested drafts and verdicts. `try` promised a valid proof despite `X-Cache: HIT`, and neither
command said that a proof shows a whole PDF.

**Cause.** The trial had its own copy of the rules on age, and both listed only fields.

**Fix.** The trial calls the prover's reader of caches' reports and the verifier's check of age, with a live page's
`Date`. Both commands list documents.

**Tests.** `a_trial_refuses_a_page_that_a_cache_says_it_held` and
`a_check_and_a_trial_name_the_documents_that_a_proof_shows` in `crates/cli/tests/templates/saved.rs`.
