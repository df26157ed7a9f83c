# A template could repeat a POST without one of its headers

**Found by** a model that reviewed the extension.

**How it showed.** The page's POST with `X-Dry-Run: 1` vouched for the same POST without it.

**Cause.** The template's headers had to be in the real request, but not the other way round.

**Fix.** The library also requires each header of the real request, except those that a browser or a tracing library
adds.

**Cost.** A POST's template may need a further header, with a hole if its value changes.

**Test.** `only_a_request_that_reads_or_that_the_borrower_made_is_sent_unasked` in `crates/requests/tests/sending.rs`, and
"a POST isn't sent without a header that the bank's page gave it" in `web/test/hostile.test.ts`. The second failed
before the fix.
