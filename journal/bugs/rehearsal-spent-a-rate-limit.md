# The rehearsal used up a bank's rate limit

**Found by** a model that tested the clients.

**How it showed.** nginx allowed two requests at once. The rehearsal took both, and the POST got 503.

**Cause.** The rehearsal's first request asked to keep the connection, so even a server that closes when asked served two.

**Fix.** A lone request's rehearsal begins with one `HEAD /` that asks to close. Only a server that stays open gets the two together.

**Wrong guess.** We first had both requests ask to close, so that such a server served only one. But Node takes a request behind a closing one for an error, and hangs up even if its application keeps connections open. Its POSTs then got no marker, and waited 60 s. The tests against stock servers showed that.

**Cost.** At a server that stays open, the rehearsal takes a further connection and at least 250 ms more, beside the set-up.

**Still open.** A limit of one request at a time counts the one that is left.

**Tests.** `a_bank_that_closes_gets_one_request_ahead_of_a_post`, and `known_issue_a_rehearsal_counts_against_a_banks_rate_limit`.
