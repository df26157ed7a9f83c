# Retired hosts that still served answered `log check`, `dump` and `list`

**Found by** a model that tested the log's core.

**How it showed.** Three of five hosts were cut off and served on. The operator retired their keys and restored the log, as the guide says. A machine that reached
both sides, and the old one 10 ms sooner, then got exit code 0 from `log check` for a voided proof. With the three new seats down, `dump` and `list` printed the dropped history.

**Cause.** A command went by the first quorum to answer, and three retired replicas vouched for each other. `dump` and `list` had first asked every address, but took
a revoked one for silent, and kept it.

**Fix.** Every command that reads `client.toml` first asks all its addresses, and leaves out those whose revocation any other shows.

**Cost.** `check` and `safe-to-stop` take one more connection to each replica, and 2 s if one is frozen or its host is down.

**What is left.** If no restored replica answers within those 2 s, nothing tells the command that the others are retired.

**Test.** `retired_hosts_that_still_serve_answer_no_command` in `crates/cli/tests/log_commands.rs`.
