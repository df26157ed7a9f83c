# A login's count of lost sessions started anew with each process

**Found by** a model that reviewed an earlier release.

**How it showed.** A script that ran `prove` again whatever it advised gave a notary three more guesses each time. So did a
borrower who ended a stalled run with Ctrl-C, and got no advice at all.

**Cause.** The count lived in memory. We had [rejected a file](../guess-budget.md) as a trace of each login.

**Fix.** The command stores the count for a day, as the extension does. Three rules keep that from doing harm:

| Risk | Rule |
|---|---|
| A trace of each login | A run that loses nothing deletes its file. The others hold no host, and only their owner can read them |
| A hash that gives a secret away | Only random values are hashed, and never a password, even beside them |
| Refusing a borrower who did log in afresh | Nothing is stored unless the login is surely among those values, and all of them must match. A file is locked while its run lives, so sessions under way don't count against others |

**What has no fix.** To know a password or a PIN again, a process must find something on the disk that tests it, and whoever
reads that can search for the secret. A count for the whole bank needs no hash, but refuses the next login too. The packages
can't know where their program may write, so it must store the count itself. In those cases the advice to log in again is what
holds the bound. `known_issue_a_password_keeps_its_count_in_the_next_process` shows it.

**Cost.** A token that is never renewed is refused for up to a day after three losses. Runs side by side have a count each
until they end.

**Tests.** `crates/cli/tests/prove/losses.rs`. `a_login_keeps_its_count_in_the_next_process` was expected to fail before the
fix, and did. Other tests of the command use one login through many faults, so their rig clears the count before each run.
