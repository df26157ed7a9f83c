# One lost handshake hid a server's tickets for ten minutes

**Found by** a model that read the client.

**How it showed.** In TLS 1.3, an ordinary handshake shows how long a server's tickets are. If that connection broke, later sessions took late tickets for the start of a page.

**Cause.** The lengths were noted as they came, beginning with none. Any note counted as the final word.

**Fix.** The lengths count as learned only once that handshake has ended, with some record from the server. Until then each unrepeatable request tries again. To any other, a mistake costs only a session.

**Cost.** A server that sends neither tickets nor close_notify gets an ordinary handshake beside each POST.

**Test.** `a_handshake_that_breaks_off_does_not_settle_the_tickets_lengths`.
