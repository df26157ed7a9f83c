# A POST was written to a connection that the bank had closed

**Found by** a model that tested the clients on links that slow down.

**How it showed.** A link of 3 Mbit/s fell to 1.8 at the last dial, and a bank that allows 10 s hung up. The client wrote its POST 2 s later and advised `check_outcome`, though the bank had got nothing.

**Cause.** The gate looked for the server's close only after it had waited for a notary.

**Fix.** It looks just before every request, for the stream's end and for an alert. The session then fails as `hung_up` with its request unsent, so another may follow. It still runs to the release of its keys, since false keys can make a server leave, and in TLS 1.3 the server's reason is encrypted.

**Test.** `a_request_is_kept_from_a_server_that_has_hung_up_and_goes_in_the_next_session`.

**What remains.** That session counts against the login. A close that crosses the request on the wire still gives `check_outcome`, since nothing shows whether the bank read it.
