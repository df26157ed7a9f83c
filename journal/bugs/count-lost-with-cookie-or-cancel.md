# The count of lost sessions was lost with a changed cookie, or a cancelled proof

What this page leaves open was [fixed by `--budget`](count-lost-with-the-process.md).

**Found by** a model that reviewed an earlier release. Any changed cookie started a new count. In Python and Kotlin, so
did cancelling a proof after a handshake had failed ahead of its login.

**Cause.** One hash covered all cookies. The packages made a new signal, with a new count, for each call.

**Fix.** A cookie with a login's name is a key by itself. `Client::signal_for` keeps the early count by the proof's
reference, and the packages use it. One count for a whole `Prover` would have let a stranger pay, and the victim go
uncharged.

Where no name marks the login, each cookie that looks random is a key too. We had rejected that, since a tracking cookie
would join all of a browser's logins. So those of analytics and load balancers are left out by name, and one that we
don't know errs on the side of refusing.

**Cost.** In a client that runs for long, such a browser is refused after three lost sessions, even with a new login.
A caller's own `Budget` avoids that.

**Still open.** A new process starts afresh. `prove` would have to keep a file of hashes of logins, which would confirm
guesses at a password, and which another machine or container wouldn't have. We didn't build it. Every call that lost a
session advises a new login, so the bound holds for whoever follows the advice.

**Test.** `a_login_keeps_its_count_whatever_changes_around_it` in `crates/cli/tests/prove/logins.rs`. Seen to fail
before the fix. `a_proof_that_is_cancelled_before_its_login_leaves_its_loss_to_the_next_for_that_reference` in
`crates/cli/tests/prove/ready.rs`. When `signal_for` makes a new count for each call, it fails: the next proof is
charged nothing. It tests the library, and not that the packages call that.
`a_login_with_an_unusual_name_keeps_its_count_when_another_cookie_changes` was seen to fail before its fix.
`known_issue_a_login_keeps_its_count_in_the_next_process` shows what is left.
