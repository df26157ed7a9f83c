# The rehearsal used up a bank's rate limit

**Found by** a model that tested the clients.

**How it showed.** nginx allowed two requests at once. The rehearsal took both, and the POST got 503.

**Cause.** The rehearsal's first request asked to keep the connection, so even a server that closes when asked served two.

**Fix.** A lone request's rehearsal begins with one `HEAD /` that asks to close. Only a server that stays open gets the two together.

**Wrong guess.** We first had both requests ask to close, so that such a server served only one. But Node takes a request behind a closing one for an error, and hangs up even if its application keeps connections open. Its POSTs then got no marker, and waited 60 s. The tests against stock servers showed that.

**Cost.** At a server that stays open, the rehearsal takes a further connection and at least 250 ms more, beside the set-up.

**A second fix.** A limit with no burst still counted the one `HEAD /`. A request that can't be repeated now leaves at least 1 s after its rehearsal. That costs a cold POST on a fast link up to 1 s, and a prepared one nothing.

**Still open.** A limit of less than one request a second, with no burst. Without a rehearsal, either every POST at a server that stays open waits 60 s, or the marker goes to servers that choke on it.

**Tests.** `a_bank_that_closes_gets_one_request_ahead_of_a_post`, `a_post_passes_a_limit_of_one_request_a_second`, which was seen to fail before the second fix, and `known_issue_a_rehearsal_spends_a_limit_of_one_request_an_hour`.
