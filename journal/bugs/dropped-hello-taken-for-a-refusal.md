# One dropped hello made a bank count as unsupported

**Found by** the fault tester, when its own links [ran out of files](fault-tester-runs-out-of-files.md) in a crowd.

**How it showed.** Borrowers were told that their bank had refused their hello, with the advice `give_up`. That bank has only TLS 1.3.

**Cause.** The survey sends a hello for each suite. The bank refused those of TLS 1.2 with an alert, and the connection with the right one closed
unanswered. The survey reported its first refusal. [The earlier fix](bank-restart-gives-up.md) covered only a server that drops every hello.

**Fix.** Unless the server has shown what it lacks, an unanswered hello is what the survey reports. Its advice is `retry`.

**Cost.** A server that refuses some of our hellos with an alert and always closes on others gets `retry`, though it will never work.

**Test.** `a_server_has_not_refused_for_good_while_one_hello_is_unanswered` in `crates/tls/src/survey.rs`, seen to fail before the fix.

**A second fix.** A model that tested the first showed that it rarely applied. After the drop, the last round offers more suites, OpenSSL chooses
AES-256, and that passed for what the bank lacks. A survey that met a timeout was already run again, and now so is one with any dropped hello.
The proof is then made. A server that will never work gets up to seven more hellos.
`a_bank_that_drops_the_one_hello_that_it_takes_is_asked_again_and_may_be_slow` in `crates/cli/tests/prove/recovery.rs` was seen to fail before it.

**A third fix.** On an overloaded machine, Java's server took over 2 s for its first TLS 1.3 hello, in both surveys. The second survey now waits 8 s.
A server that ignores every hello of a round is refused up to 12 s later than before. The same test now holds the second hello for 2.5 s.
