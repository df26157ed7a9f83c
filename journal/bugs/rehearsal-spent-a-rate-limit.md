# The rehearsal used up a bank's rate limit

**Found by** a model that tested the clients.

**How it showed.** nginx allowed two requests at once. The rehearsal took both, and the POST got 503.

**Cause.** The rehearsal's first request asked to keep the connection, so even a server that closes when asked served two.

**Fix.** For a lone request both ask to close, so such a server serves one. A limit that allows no two requests close together still turns the POST away, since the marker must be decided on before the POST leaves.

**Test.** `a_bank_that_closes_gets_one_request_ahead_of_a_post`.

**Cost.** A server that answers once and keeps its socket gets a second rehearsal, about 0.6 s later.
