# Pages that nginx had cached passed as fresh

**Found by** a model that ran stock nginx against the verifier's rules for a page's age.

**How it showed.** nginx sends no `Age` and writes a new `Date`. It served a page with `max-age=1, must-revalidate, stale-while-revalidate=86400` after that second, which is all that we counted. It also cached the answer to a request with `Authorization`, where we let a report such as `X-Edge-Status: HIT from e1` pass unread.

**Cause.** Both exceptions follow RFC 9111, and nginx follows neither.

**Fix.** The stale time counts for any page that is ever fresh. nginx stored nothing under `max-age=0` or `no-cache`, so those still cancel it. A past `Expires` doesn't: a model that tested our first rule showed that a stale page has one. The exception for `Authorization` is deleted.

**Cost.** A bank with bearer tokens, no limit on caching and headers of its own now needs those headers named, as one with cookies [already did](a-cache-reported-in-its-own-words.md).

**What has no fix.** A cache that defies `no-store`, renews `Date` and reports nothing sends the same bytes as the bank. One that reports in its own words differs only by a header whose meaning no program knows: `X-Edge: 1` may name a hit or a machine. Only the template's author can say, by holding it in `head`.

**Tests.** `a_page_is_as_old_as_it_lets_a_cache_keep_it` and `authorization_keeps_no_cache_away`. Both were seen to fail before the fix.
