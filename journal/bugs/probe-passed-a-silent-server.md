# `probe` passed a server that speaks only HTTP/2

**Found by** a model that tried HAProxy with `proto h2`.

**Cause.** HAProxy completes the handshake whatever ALPN offers, and closes without a word on a request in HTTP/1.1. `probe` took a request that failed for no refusal.

**Fix.** `probe` passes only after an answer in HTTP/1.1. If there is none, it sends HTTP/2's preface, to name the cause.

**Test.** `probe_passes_only_a_server_that_answers_in_http_1`.
