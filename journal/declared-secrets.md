# Declaring secrets, and who keeps the count

## The problem

A login may lose three sessions, or one if its request holds something that a few guesses could find. Release 0.4.0 decided
both "which requests have one login" and "is this a PIN" [from names](telling-logins-apart.md). Each round of testing
found a name on the wrong side. `?q=4821` and `user:ann:password:hunter22` got three sessions, `authMethod: OAUTH2` got
one, and strangers behind one `Authorization` shared a count. The extension had a second copy of the logic, in which
"short" meant 22 characters and not 16.

## The limit

It now goes by place and length alone, in `crates/decisions/src/login/secrets.rs`, and the borrower may overrule it.

We measured what that costs with 18 shapes of request, which a model wrote to resemble what browsers and banks' scripts send.
They are no sample of real traffic. Each was proved by the command, with its link to the notary cut once the bank had the
request. "Yes" means that a second session gave the proof.

| Request | 0.4.0 | Now |
|---|---|---|
| A page with Chromium's headers and cookies; with Firefox's; with an account's number in the path | Yes | Yes |
| A script's GET with a bearer token; with `X-Requested-With` and a CSRF token; with tracing headers | Yes | Yes |
| A UUID in the query; a date in the query that the proof shows | Yes | Yes |
| A GraphQL query that the proof shows | Yes | Yes |
| The same with `authMethod: OAUTH2` | No | Yes |
| A hidden date, account number or cache buster in the query | Yes | **No** |
| A script's own short header, `X-Channel: WEB` | Yes | **No** |
| A login only in `X-Auth-Token`; only in the query; in a cookie of 20 characters | Yes | **No** |
| A GraphQL query that the proof hides | Yes | **No** |

So 8 of 18 lose their failover and 1 gains it. `--secrets random` gives it back. The loss starts only with the key exchange:
a notary that fails during the set-up is still replaced. A template hides only its holes, so the query, the headers and the
GraphQL text that its author fixed cost nothing. The demo's template and the example's two keep their failover.

Three readings of the rule took thought:

- **A browser's headers are hidden and short.** `DNT: 1` would have given every pasted request one session. We leave out the
  headers that the rules for sending already knew as a browser's own, and those that repeat the server's word on a cached page.
- **"Handed out" can't be the template's word.** Our first thought was any hole that a field `equals`. A template could say that
  of a PIN and so raise the limit. But accepting only values read from a response would cost the extension's usual case, which takes the
  customer's number from the address that the page called. So a value also counts if it was a segment of a visited path.
- **The limit belongs to the request.** In 0.4.0 one PIN lowered a budget's limit for good. A session without the PIN can't test it,
  so a budget is now only a count, and its file needs only a digit.

What got worse: a short login cookie beside a long tracking cookie now gets three sessions. Only its name told them apart.
Its borrower can declare it, and a template can call it `guessable`.

Two lists of names stay, in `crates/template/src/logins.rs`. They decide which stored templates parse, and what a stored proof of a
lone cookie discloses, so they belong to those formats.

## The count

| For a caller that gives no budget | Verdict |
|---|---|
| A fresh count for each call | A cancelled call gets no advice, so a loop around a time limit would give a stalling notary any number of guesses |
| Leave a cancelled call's loss to the next call for that server | A stranger pays, and the login goes free |
| **A count in memory for requests with the same hidden values** | Covers such loops, and joins no strangers. We first took exactly the same values, and the packages' tests showed that a changed month then lost the count, so short values in the query are left out beside a long login |

`--budget FILE` holds the count and nothing else, which avoids all that sank [the hidden file](bugs/count-lost-with-the-process.md).
Writing "spent" at the start and the truth at the end would have needed no write in mid-session, but Ctrl-C in a queue would
then cost the login. So the digit is rewritten in place before each key exchange, under a lock that lasts for the run.

## The extension

It has no caller to name a login, so it must recognise one after a restart.

| Key on disk | Verdict |
|---|---|
| A hash of each long value, as in 0.4.0 | Confirms a guess at a long password or a PIN's hash |
| A hash under a key that the browser can't export | The key is in the same profile |
| 4 bits alone | One fresh login in 16 is refused for an old one's losses, at any bank |
| **4 bits on disk, and the whole hash in memory** | Exact while the browser runs. After a restart it errs only by refusing |

A cookie that never changes beside one that does is either a device's cookie beside a fresh login, or the login beside a
rolling cookie. The bytes can't tell, so the borrower does: the old values lose their counts only after it was told to log in
afresh and a login was submitted.
