# The rehearsal used up a bank's rate limit

**Found by** a model that tested the clients.

**How it showed.** nginx allowed two requests at once. The rehearsal took both, and the POST got 503.

**Cause.** The rehearsal's first request asked to keep the connection, so even a server that closes when asked served two.

**Still open.** We had both requests ask to close, so that such a server served only one. But Node takes a request behind a closing one for an error, and hangs up even if its application keeps connections open. Its POSTs then got no marker, and waited 60 s. The tests against stock servers showed that, and the change was undone. One closing request, and then the full rehearsal if the server stays open, should serve both.

**Test.** `known_issue_a_bank_that_closes_gets_two_requests_ahead_of_a_post`.
