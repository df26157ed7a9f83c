# A limit of one request a second left a short list without a proof

**Found by** a model that tested [an earlier fix](refusals-of-later-pages.md).

**How it showed.** Under nginx's `limit_req rate=1r/s burst=3 nodelay`, a customer with one page of six got 429 on every run.

**Cause.** Without `Retry-After`, the first page was fetched again at once. With it, the wait bought one request, and the look ahead failed at the next.

**Fix.** The wait is at least 5 s, and the look ahead waits out one more refusal.

**Cost.** Such a proof takes 5 to 20 s longer. A customer who has more pages than a burst allows can still be refused.

**Tests.** `the_look_ahead_waits_out_a_rate_limit`, and `known_issue_a_list_that_is_longer_than_a_rate_limits_burst_is_proved` for what is open.
