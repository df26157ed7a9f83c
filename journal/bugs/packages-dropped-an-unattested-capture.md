# The packages dropped a capture that lacked its attestation

**Found by** a model that tested the clients.

**How it showed.** An outage in the last round trip gave `check_outcome` and no capture, though the log had the attestation. A kill lost the capture in any package.

**Cause.** Each client chose what to keep, and only the command kept unattested sessions.

**Fix.** The library puts them into every error. Each package can hand them to a store before the last message leaves, and finish them from the log.

**Test.** `an_error_after_a_lost_last_reply_has_the_sessions_and_the_log_has_the_rest`, npm's test of `onCapture`, and `strikes`.
