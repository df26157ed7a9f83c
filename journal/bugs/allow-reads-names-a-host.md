# `--allow reads` also allowed a host named `reads`

**Found by** a model that read the rules for sending.

**How it showed.** A template with a request to `https://reads/` sent the login there under `--allow reads`, which the
extension always gives. The server needs a certificate for that name, which only a private authority would issue.

**Cause.** Hosts, requests and that word share one list, and each entry without a space counted as a host.

**Fix.** The word is no host. A borrower whose bank has that name can allow `https://reads`.

**Test.** `allowing_reads_names_no_host` in `crates/requests/tests/sending.rs`. Seen to fail before the fix.
