# A POST that was pasted once was sent once for each copy in the template

**Found by** a model that tested the clients. A template listed one transfer eight times, and the bank got eight.

**Cause.** Each request was judged by itself, so one request of the borrower's vouched for any number.

**Fix.** A seen request, or an `--allow`, vouches for one request. Two mistakes of the same kind went with it. A cookie that
the template writes out must have had that value, where only names were compared. And a request that can't be repeated must
keep its `X-Request-Id`, by which some banks know a payment that they have made. More headers of tracing libraries may be
left out.

**What failed.** Our first fix spared requests that are `repeatable`, and under `--allow` refused only exact copies. A model
that tested it got eight again, with that word or with spaces in the JSON.

**Cost.** Several POSTs to one path need a flag each. A draft leaves the id out, so its POST needs `--allow` unless it is
`repeatable`.

**What is left.** `repeatable` is the template's word, and still lets a POST that the borrower made or allowed be sent again
after a failure, and once for each independent fetch.

**Test.** `one_request_of_the_borrowers_vouches_for_one_post` and
`a_post_keeps_its_cookies_values_and_what_may_stop_a_second_payment` in `crates/requests/tests/sending.rs`. Seen to fail
before the fix.
