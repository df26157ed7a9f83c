# Statements and POSTs at Django, from the guides alone

A model that hadn't seen the project tried [tables](../../docs/spec/tables.md) and [reads by POST](../../docs/spec/posts.md) as a marketplace's engineer would. It read the README, `docs/` and `--help`, and no source.

**Each task gave a valid proof that matched the database. But one slip of the author's gave a wrong answer, and one ordinary period couldn't be drafted.** Both are [fixed](../tables.md#a-period-that-the-request-doesnt-ask-for).

## Method

Django 5.2.20 and its REST framework 3.18.4 ran on loopback behind nginx 1.22.1, with TLS 1.3 and our own certificate authority. The login, the CSRF check, the JSON and both paginators were the frameworks' own, at 100 rows a page. We wrote the models and views, and the refusal of a used token or request id, since Django takes a token any number of times. nginx gzipped transactions and statements whatever the request asked. The statements were 41 KB of random text between a PDF's first and last lines.

Three customers had 2,000, 230 and 40 transactions, and each had two checking accounts and a loan. Templates were drafted on the first two. A script compared each row's id, date, amount, memo and balance, their order and both totals with the database. Statements were compared by hash, and names and balances by reading.

The program was a development build from before f25c5ab5 and bbc142be. **So the cautions about settings and short series, the refusal of an unknown account's empty list, `--each` and `--allow renewals` went untried.** So did the extension, `visit`, CSV, brotli, zstd and the packages.

## Results

A time is one whole run of `prove` through `cluster up`, with no added delay, on 32 cores at a load of over 100. It says nothing about a borrower's link.

| Task | Result | Seconds |
|---|---|--:|
| 2,000 rows on 20 numbered pages | Equal to the database, in a proof of 747 KB | 1.5, 1.8, 2.0 |
| The same by a `stable` cursor, which the bank gives inside an address | Equal | 2.7, 2.7 |
| The same without `stable` | Equal | 4.1 |
| 230 rows by cursor, and the third customer's 40 by number | Equal | 0.9, 1.0 |
| Twelve statements, a name and a balance, with one login | All twelve files equal | 1.8 |
| The third customer, who has five statements | Valid, with five | 1.6 |
| Either of two checking accounts, by `--pick` | Both offered, and the loan not | 1.2, 1.3 |
| The transactions of the picked account | 1,979 rows for one, and none for the other, as in the database | 1.7, 1.1 |
| A POST whose pasted CSRF token was spent | Valid. The bank saw one GET of the token's page, and one POST | 1.2 |
| A POST whose pasted request id was spent | Valid. The bank saw one POST | 1.4 |

`verify` took 0.3 s for 2,000 rows. Its CSV defuses a memo that starts with `=`.

## Findings

1. **A wrong answer: the draft takes a period that the request doesn't ask for.** We pasted `from=2026-11-01&to=2026-12-30`, and answered `--set table.from=2026-10-01`. The draft made `until` an input, left the first day a constant, and asked nothing. The proof was valid, and said "1305 transactions from 2026-10-01 to 2026-12-30. The list is proved whole." The database has 1,979. The draft takes a late `table.to` too, and `template check` finds no mistake in such a template. The reference leaves constants to the author's word, but the draft never asks for that word. It should stop when it can't find a day in the request.
2. **No table can be drafted with 2026-12-31 as `table.from` or `table.to`,** which rules out the last quarter of 2026. The error is `table.dates.like: expected 31 December 2026 as the page spells it`, and names a key that the author never wrote. Periods that end on seven other days worked, with or without rows of that day. We guess that the draft also puts its input into `like`, whose example is that day. A template drafted on another period can be filled with this one.
3. **Pages by cursor need JSON written by hand, and the guide had no example.** `template new --pages` refuses them, and speaks only of page numbers. The keys were in one cell of another page. Our first guess at them worked, but the draft then still asked for a count. The reference now has an example.
4. **`--new-id` on `X-Request-Id` needs `--no-uploads`,** because "the borrower has a say in what is fetched". `template new` writes the file without it, and only `draft` objects. The reference now says so.
5. **Smaller things.** The answer `table.chosen_by` was in no guide, and is now. With Django's usual names, the header `X-CSRFToken` is called `csrftoken`, and the cookie `csrftoken` is called `csrftoken2`, so `--hole csrftoken` names the header. A misspelt `--set table.meno` only brings the question about the memo again. A report says "number is there, in one row" of an id that fills a hole. The error for a compressed page ends in a long report for "the template's author", even when the author is drafting.

## Mistakes that were handled well

| Mistake | What happened |
|---|---|
| The borrower pastes another period | The template's period is fetched and proved |
| The lender verifies against another period | Refused, as another template or other values |
| A period that is backwards, too old, ends today, or is spelled `12/31/2026` | `template fill` refuses it, and says why |
| An empty period, by number and by cursor | Valid and whole, with no rows and no account |
| An expired login | Status 403, "the login may have expired", and `log_in_again`. A POST has `check_outcome` |
| `page` for `pages` in the template | Refused at once, by the key's name |
| A misspelt key in the row | `changed`, which shows the real key and blames the bank |
| A misspelt column, `--pick` or `--csrf-after` | Each is refused, and for the last no POST is sent |
| Ten pages allowed for a list of twenty | No proof: "the bank counts 2000 rows, and the pages have 1000" |
| A balance on a page that is always gzipped | Refused as compressed, as documented. A bank that gzips every page can prove only whole documents |
