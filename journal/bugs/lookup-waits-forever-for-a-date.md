# `prove` never ended if a template had `expires` and its notary was down

**Found by** a model that tested [the fix for an expired template's lookup](expired-templates-lookup.md), which caused it. It was never released.

**Cause.** A circular wait. The lookup waited for a notary's date, which only an admission gives. The sessions report no
failure until they are cued, and they are cued after the lookup.

**Fix.** The lookup waits 10 seconds, and is then skipped. The sessions fetch its values, or report their own failure.

**Cost.** With its notary down, such a template fails 10 seconds later than others. After a longer queue it takes one more
session.

**Test.** `a_lookup_does_not_wait_forever_for_the_date_of_a_notary_that_is_down` in `crates/cli/tests/prove/requests.rs`.
