# The extension's count missed a login beside a long cookie that changes

**Found by** a model that read the code. With the real login in the query or in an optional cookie, each ask began a new count of lost
sessions if the template also had a long cookie that the bank renews. A dishonest notary then had no bound on its guesses.

**Cause.** A long cookie in a hole was taken for the login, and the count was kept only under that.

**Fix.** The count is kept under every hidden value. [The flow's entry](../one-flow.md#counting-under-every-hidden-value) has the exceptions
and the cost.

**Tests.** `a_login_anywhere_in_the_request_is_counted_beside_a_long_cookie_that_changes` in `crates/flow`, and
`one_login_loses_at_most_three_sessions_across_asks_though_a_cookie_beside_it_changes` in `crates/cli/tests/prove/flow`.
