# A full HTTP listener cut a response that was still being sent

**Found by** a model that read the fix for idle connections.

**How it showed.** With every place taken, a client that needed over a second to read a long response lost its connection to a newcomer.

**Cause.** A connection counted as idle from when its response was made, and not from when it had left. A node's listener also cut a request that was under way at the end of its connection's minute.

**Fix.** Each write counts as activity, and a connection isn't idle while a write waits. A node's last request gets 30 s.

**Cost.** A client that stops reading keeps its place until its connection's time is up.

**Test.** `a_connection_gives_up_its_place_only_once_its_response_has_left`.
