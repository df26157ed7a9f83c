# A stale second cookie stopped the extension

**Found by** our own browser tests, after [the fix for pasted cookies](second-cookie-dropped.md). We gave their cookies a path then, which only hid it.

**Cause.** The refusal says to choose with `--var`, and a borrower in the flow can't.

**Fix.** If a template has only GETs, the flow takes the first cookie, which has the longest path. The borrower sees whose page that gives before
sharing it. A POST still isn't sent, since it could act under another login.

**Tests.** `a_stale_second_cookie_of_the_logins_name_stops_only_a_post` in `crates/flow/src/tests/logins.rs`. `web/test/hostile.test.ts` has its
cookies without a path again.
