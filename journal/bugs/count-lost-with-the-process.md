# A login's count of lost sessions starts anew with each process

**Fixed** by `--budget FILE`, which the caller names and which holds only a count. See [Declared secrets](../declared-secrets.md), and the tests in
`crates/cli/tests/prove/budget_file.rs`. The rest is what we tried before.

**Found by** a model that reviewed an earlier release.

**How it showed.** A script that ran `prove` again whatever it advised gave a notary three more guesses each time. So did a
borrower who ended a stalled run with Ctrl-C, and got no advice at all.

**Cause.** The count lived in memory. We had [rejected a file](../guess-budget.md) as a trace of each login.

**A fix that we undid.** The command stored the count for a day, as the extension does. Three rules were to keep that from doing harm:

| Risk | Rule |
|---|---|
| A trace of each login | A run that loses nothing deletes its file. The others hold no host, and only their owner can read them |
| A hash that gives a secret away | Only values that look random are hashed, and none that is text in Base64. A token that is a password's hash, or that holds one in hex or UTF-16, is taken for random |
| Refusing a borrower who did log in afresh | Nothing is stored unless the login is surely among those values. A file is locked while its run lives, so sessions under way don't count against others |

**What our first version got wrong.** A model that tested it found these, and none was released:

| It | The next version |
|---|---|
| Took any token with a secret's name for the login, so a device's token refused a new password or code for a day | The name must mean a login. Unless that is a session's cookie, a short secret beside it stores nothing |
| Hashed Basic credentials in Latin-1, unpadded or escaped, and the tester recovered the password | Any Base64 of text counts as a password, and so does all that a page's request sends as `Basic` |
| Stored failures that advised `give_up`, so three runs with a forgotten `--cacert` spent a token | A certificate's failure is forgotten, since no request has entered that session. We first forgot every `give_up`, but a notary on the bank's link could hide a wrong guess behind a malformed page. A refusal names the folder |
| Lost a session cookie's count when any other random cookie changed | Such a login is hashed alone |

**What has no fix.** To know a password or a PIN again, a process must find something on the disk that tests it, and whoever
reads that can search for the secret. A count for the whole bank needs no hash, but refuses the next login too. The packages
can't know where their program may write, so it must store the count itself. In those cases the advice to log in again is what
holds the bound.

**Why we undid it.** After four rounds of mending, models still found faults on both sides:

- A password that looked like a token was hashed to disk, and could be searched for.
- The rules against that left out the cookies of Spring, Laravel, Express and WebSphere, and a token beside a cookie such as `tz=Europe/Berlin`.
- A token that is never renewed was refused for a day after three losses, even if every run had ended in a proof. Several of the testers' earlier scripts, which share a fixed
  token, stopped with `login_spent`, and our own rig had to clear the count before each run.

So it covered only long random tokens, where a few guesses matter least, and it locked out honest callers. That is worse than a bound that rests on the advice to log in again.
