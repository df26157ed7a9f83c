# One class for each value, and failing closed

## The problem

A model's review of 0.5.0 found "is this secret?" decided by three lengths: 8 for veiling, 16 for codes and 22 for the limit on
lost sessions. On top of that, values were [ranked by likeness to a login](covers-for-cookies.md), and only the winner was safe. Any
tracker's cookie could win. Four tests of known issues showed the results: a login in a URL was shown, a word of a cookie was
guessed, a renewed login was shown, and a second run of the command knew nothing of the first's losses. A fifth showed a cursor
choosing a POST's operation. All five now pass as ordinary tests.

## The class

`Class::of` in `crates/claims/src/consent/class.rs` is the only judge, and its one length is a code's, 16. The ranking is gone. What is
left of it is one question: was any random value sent? If not, some setting is the login, and none may be uncovered.

Choosing 16 over 22 has a cost. A password of 16 to 21 characters that looks random, sent beside a random cookie, may now lose three
sessions and not one. Choosing 22 would have stopped asking about tokens of 16 to 21 characters in a page, which is worse. I also dropped the rule that
80 characters of any form are beyond guessing. That took the failover from every request with a long plain header, the fault tester's among them, so
it is back, for the limit on sessions alone.

The lists of names in `crates/template/src/logins.rs` stay. They decide which stored templates parse, and guard no secret.

## Cookies of words

| Option | Verdict |
|---|---|
| Veil every cookie, and let `--show-credential` uncover one | The extension has no such flag, so a cookie with the customer's name would lock them out. Not built |
| Read with settings uncovered, and ask afterwards | A wrong guess gives a report and a right one a question, which confirms it. This was 0.5.0 |
| **Read veiled. If that fails, read uncovered, and use the result only if it succeeds and the borrower consents** | Chosen. Errors and traffic come from the first reading |

My first sketch had the second reading uncover all of a setting. That would have let one tick show a wordy login which 0.5.0 refused, so it
keeps 0.5.0's partial covers. That is why less code went than the review hoped.

The cost: if held markup repeats a cookie's word on a page that fills a hole or has a next page, the proof needs
`--show-credential`, and the extension gives none. So does a random id from a URL that a template shows, unless a page gives it unasked.

## A response that was never read

Its keys never come, so its cookies stay unknown. Giving up after such a session would end failover. Asking would add nothing, since
shown text needs consent already, and a template could still test the login. So every code in the later pages is veiled. A template that shows
an honest code is then refused after a failover, and succeeds at the next try. The capture records this as an earlier response with no
cookies, which needed no new format.

## The command's count

We [undid a count on disk](bugs/count-lost-with-the-process.md) once, because it hashed passwords and locked out honest callers.

| Key on disk | Verdict |
|---|---|
| Four bits of every value, as in the extension | The extension tells collisions apart in memory. A command can't, so ten cookies would nearly always collide |
| One hash of all values | Any rolling cookie starts a new count |
| **16 bits of each token, or else the host alone** | Chosen. A guessable value leaves nothing. A token that is a PIN's hash gives 16 bits to whoever can read the user's private folder, for a day after a loss |

No bytes tell a device's cookie beside a fresh login from a login beside a rolling cookie, so the count stays unless the borrower says `--new-login`. A folder that
can't be written stops the run, since a warning would leave scripts unbounded.

I first passed the stored count as the caller's own, so that errors advised a retry until it was spent. That changed the advice in seven tests, and it
is wrong wherever the marks miss a login. The advice is now as before, and the count only backs it up.

## Keys and lengths

A proof without a template can't hide them, so it asks. The item's text is always `layout`, since a text that listed the lengths would
change with each fetch, and no script could agree to it.
