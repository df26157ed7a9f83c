# The relay and the service ignored the limit on open files

**Found by** a model that tested the limits, under a hard limit of 1,024 files.

**How it showed.** The relay admitted about 1,010 browsers and then answered nobody, with no socket left to dial a bank. The service answered nothing until its idle connections expired.

**Cause.** Notaries, replicas and the registrar each divided the limit in their own code. The relay, the service and every node's port for metrics had fixed caps. A server makes room or refuses only after an `accept`, which no longer succeeded.

**Fix.** `net::Share` divides the limit once: a half for what the process serves, a quarter for its lobby, and an eighth for probes. Every listener takes its cap from there. A relay's connection counts as two sockets, so 1,024 files give it 256. It reports that number to the log, and warns at its start.

**Tests.** `crates/cli/tests/open_files.rs` runs both under a limit of 256.
