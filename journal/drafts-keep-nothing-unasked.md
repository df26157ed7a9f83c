# A draft keeps only what its author chose, or two customers share

This replaces "What a draft decides" in [drafts-and-logins.md](drafts-and-logins.md).

## The problem

A draft kept whatever looked harmless, and models that tested 0.4.0 kept finding secrets that look so. `MyBank24` is made of a bank's usual words. A body of XML has a `=`, so all before it counted as a name. A trial wrote the whole page into the file and searched it for logins, but didn't know a cookie that was still undecided for one. It also took "3 months" beside three rows for their count, so a year's pay passed for a quarter's. Each earlier mend had added a list or an exception.

## The request

| Option | Verdict |
|---|---|
| More words, and more exceptions | Rejected. Any list of words is also a list of passwords |
| `{{?name}}` for every value | Rejected. The file still has the names, and the secret was a name in three of the six cases |
| Numbered markers that cover a name and its value | Rejected. Nobody can read or edit that file |
| No file until each value is named; cookies and a GET's headers left out | Chosen |

We had rejected asking about everything because `/api/accounts` would need two decisions. `--constant path` makes that one. A plain request at the test bank takes two flags, where it took none. What is lost is trying a draft before deciding, and `--hole cookies --constant headers` stands in for that.

Only Authorization is a hole unasked, since HTTP says what it is. A hole's wider alphabet is now printed and not written: it tells which marks a login has, and `&` lets a borrower add a setting.

## The page

| Option | Verdict |
|---|---|
| A better search for the login | Rejected. It can't find a name or an address |
| A question for every text of one page | Rejected. The author would retype the page, and the names of tags and keys would still be written |
| A flag that writes one page's patterns | Rejected. Every author would pass it, on the first run |
| Write what two customers share, and print the rest to be copied | Chosen |

Questions now have numbers, and their samples are only on the screen. An author with one login copies a line for each field. A careless one can still copy their own details, so `try` warns if the file has a hole's value.

A pattern that is merged with one in the file may be written from a single page, since all its constants were in the file already. Two patterns of one customer are never merged with each other for that purpose, since they agree on that customer's name.

Every field of HTML now needs a pattern. One of the whole page for the holder's name repeated every question, and fixed the number of rows that another field picks from. So beside an amount or a list, a plain text gets only its line.

We kept the guesses at dates and tokens in `describe.rs`. They only choose where to ask, and without them two pages of one day make a template that dies the next month.

## What is still decided for the author

`false`, and an empty value beside a whole list, are held, since they have no text and only refuse pages. `true` under `success` went with its list of words, and a count is now advice. With an author who follows the advice and otherwise answers `"any"`, the APIs in `paging.json` give the same two misjudged pages as before.

For Nuxt's flat array, asking about `"balance": 3` wasn't enough, since a lax author frees it. It is held, and the number comes from the author's own selector. Such a template refuses customers whose indices differ, which no selector can mend.

**A wrong guess.** We first held `false` at a column's index too, which refuses a customer whose list is shorter. An earlier entry had recorded the very same mistake.
