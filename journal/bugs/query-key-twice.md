# A query's key or a cookie that came twice was sent with one value

**Found by** a model that tested release 0.4.0. `?account=A&account=B` left as `?account=A&account=A`, and the lender read a valid 1,000
where the pasted request gave 41,000.

**Cause.** Each hole took the first value under its name. Optional cookies kept only the last.

**Fix.** Values are taken in order. A query's key gives none unless both requests have it equally often, and a request that would give one
hole two values doesn't match.

**Tests.** `a_key_that_comes_twice_in_a_query_is_sent_as_it_was_pasted_or_not_at_all` and
`a_cookie_that_comes_twice_is_sent_with_both_values_in_their_order`, in `crates/requests/tests/sending.rs`.
