# Tables

A lender wanted every transaction of a period, twelve statements, and a name and a balance from pages with no common id. Shapes could give 64 rows, one file for each login, and nothing compressed. The rules are in [the spec](../docs/spec/tables.md).

## Reading in the clear

| Option | Why not |
|---|---|
| Shown fields in a list of a hidden page | Each row costs a circuit, a list has at most 64, and a field's types refuse ordinary memos |
| A document that the lender parses | Each lender would have to find out for itself what makes a list whole |
| **A document, with a closed skeleton that the verifier matches in the clear** | |

Everything on these pages is shown, so nothing needs a circuit. The skeleton stays closed, since a new key such as `"truncated": true` changes what the rows mean. CSV is turned into JSON first, so that there is one matcher.

## What makes a list whole

The borrower chooses which requests to send, when, and with which login. Each rule in the spec answers one such choice. These took a second try:

- **A count isn't enough.** A row that is posted between two pages moves the others, so one repeats and another is lost while the count holds. So the period must have closed three days before, and ids must differ.
- **`has_more: false` ends only a chain of cursors.** With numbered pages it says nothing of the pages before.
- **A last page that is empty can be another account's.** So each page of a chain names its account.
- **Running balances** are checked without regard to order, since banks list a day's rows in any order.
- **A list that isn't whole is genuine, never valid,** unless the template declares it `partial`. A flag beside `valid: true` would be overlooked.

`template draft` needs a sample of two pages, and lets the period start at most a week before the sample's. A bank that silently cuts old rows would otherwise give a whole list of a shorter period.

## One login for pages with no common id

The proof already showed that a hole has one value in all requests. `link_by_login` is the author's word that this hole decides whose page it is. It is refused if a request has any other value of the borrower's that could be a second login.

Twelve PDFs first took twelve sessions, since no file could share one. With `%%EOF` as a file's end, a name, a balance and twelve files take two.

## Compression

A document is inflated in the clear, so a decoder is all that it needs. Hidden parts would need one in the circuit, and stay refused. The brotli decoder passes over trailing bytes, so the search for a login sees the compressed bytes too.

## Choosing the account

It reuses `picks`, which already chose among matches. Rows are numbered in the order of their values, because the choice is made on one response and proved on another, and a bank may shuffle them. The list of accounts never enters a report.

A test found that an account number of 17 characters was refused as a secret, where one of 15 passed. So a draft declares `public` the account and the ids that a document's request sends.

## What a review found

[The review](reviews/tables-and-posts.md) made four valid proofs that misled. An echoed filter and the empty list of an unknown account are now refused. A setting for a page's size and a series that stops early can't be seen in a proof, so the report has a caution for each.

## A period that the request doesn't ask for

[A trial](reviews/statements-trial.md) drafted a table with a first day that its request lacked, and got a valid proof of a longer period than was fetched. Only inputs were checked, and constants were the author's word.

| Option | Why not |
|---|---|
| The draft stops | A template that is written or edited by hand can make the same slip |
| Only inputs may state a period | A second table with a period of its own would need more inputs, and the draft would need its own check anyway |
| A day that the page holds as a constant counts too | It would save `quarter=4`, but only for one fixed period, and needs a second rule. Not built |
| **The template's check looks for both days in the request** | |

One spelling must fit both days, or else `10/01/2026` could pass for 10 January. A later page by cursor has a hand-written address, in which another day would end the list early, so it may have no day that the first page lacks. The price is that a period in seconds, in words or without leading zeros can't be stated. No check can tell what the bank means by a parameter.

The draft had put its inputs into the request's whole text, and so into `dates.like` when the day was 2026-12-31. It now changes only URLs and bodies.

The refusal of an unknown account's empty list also hit an honest borrower who picked an account without rows, at a bank that names the account only in rows. An id that the bank's own list gave now counts as naming it.

## Figures

| 2,000 transactions on 20 pages | Seconds |
|---|---|
| Command line, loopback, a short cookie, one session | 2.0 to prove, 0.2 to verify |
| Chromium from the login's end, 20/100/40, a cookie of 2 KB, and a `Set-Cookie` on each page | 17.2 to 17.9, median 17.7 of 3, at a load of 323 |
| The same, once the count replaced looking ahead | 11.1 to 16.8, median 13.2 of 3, at a load of 175 |

The target is 15 s. The notaries were development builds, and the machine was busy, so the last two rows don't tell the change from the load. Chromium's requests have over 40 KB, which is more than one session takes, and it downloads 52 to 57 MB.

The decoders and tables added about 155 KB of gzip to the app's module.
