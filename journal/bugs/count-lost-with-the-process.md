# A login's count of lost sessions started anew with each process

**Found by** a model that reviewed an earlier release.

**How it showed.** A script that ran `prove` again whatever it advised gave a notary three more guesses each time. So did a
borrower who ended a stalled run with Ctrl-C, and got no advice at all.

**Cause.** The count lived in memory. We had [rejected a file](../guess-budget.md) as a trace of each login.

**Fix.** The command stores the count for a day, as the extension does. Three rules keep that from doing harm:

| Risk | Rule |
|---|---|
| A trace of each login | A run that loses nothing deletes its file. The others hold no host, and only their owner can read them |
| A hash that gives a secret away | Only values that look random are hashed, and none that is text in Base64. A token that is a password's hash, or that holds one in hex or UTF-16, is taken for random |
| Refusing a borrower who did log in afresh | Nothing is stored unless the login is surely among those values. A file is locked while its run lives, so sessions under way don't count against others |

**What our first version got wrong.** A model that tested it found these, and none was released:

| It | Now |
|---|---|
| Took any token with a secret's name for the login, so a device's token refused a new password or code for a day | The name must mean a login. Unless that is a session's cookie, a short secret beside it stores nothing |
| Hashed Basic credentials in Latin-1, unpadded or escaped, and the tester recovered the password | Any Base64 of text counts as a password, and so does all that a page's request sends as `Basic` |
| Stored failures that advised `give_up`, so three runs with a forgotten `--cacert` spent a token | A certificate's failure is forgotten, since no request has entered that session. We first forgot every `give_up`, but a notary on the bank's link could hide a wrong guess behind a malformed page. A refusal names the folder |
| Lost a session cookie's count when any other random cookie changed | Such a login is hashed alone |

**What has no fix.** To know a password or a PIN again, a process must find something on the disk that tests it, and whoever
reads that can search for the secret. A count for the whole bank needs no hash, but refuses the next login too. The packages
can't know where their program may write, so it must store the count itself. In those cases the advice to log in again is what
holds the bound. `known_issue_a_password_keeps_its_count_in_the_next_process` shows it.

**Still open.** A session's cookie that is text in Base64, as Spring's and Laravel's are, is taken for a password and has no stored
count. Such text could pass if it holds a long code, but each earlier guess of that kind hashed some password, so we didn't try it.
`known_issue_a_login_that_is_text_in_base64_keeps_its_count_in_the_next_process` shows it. A plain `user:password` was hashed too until
a tester showed it, and now no value with a colon is.

**Cost.** A token that is never renewed is refused for up to a day after three losses, also if it is an application's and
the person's own login stands in the body under an innocent name. Runs side by side have a count each
until they end.

**Tests.** `crates/cli/tests/prove/losses.rs`. `a_login_keeps_its_count_in_the_next_process` was expected to fail before the
fix, and did. The tests of the first version's mistakes were seen to fail on it. Other tests of the command use one login through many faults, so their rig clears the count before each run.

**Too cautious.** A later model found that the rule against `USER:PASSWORD` also leaves Express's and WebSphere's cookies without a stored count, and that a cookie such as
`tz=Europe/Berlin` does so for a token beside it. Such logins are counted for each run, as in 0.3.0. `known_issue_a_login_with_a_colon_keeps_its_count_in_the_next_process` shows the first.
