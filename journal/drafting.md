# Drafting shapes

## The problem

On real web applications, a template of version 2 that was drafted by the guide let 3 of 7 honest customers prove, and 8 of 10 cosmetic changes refused everyone. A draft recorded the whole page, asked 11 to 22 questions inside the file, and held some values by itself, such as a `false` that was true for other customers.

## What we chose

The author points at values by their text, so there is no selector to learn. A draft records only each field's row, and is a pure function of the pages and the answers. It returns a template or the open questions, so a terminal and a script share all code, and no file with open questions exists.

| Option | Outcome |
|---|---|
| Hold what two customers share, and free the rest | Rejected. In our Django sample both shared an empty nickname, an empty address and `odd` for the same row. Each would have refused others |
| Free what differs, and ask only about what is shared | Rejected. Two samples may differ in their currency. One answer, `--free rest`, costs as little |
| Questions as marks in the file | Rejected. A question needs the customers' values beside it, and those must stay off the disk |
| Guess the row outside tables | Rejected for amounts. With one account in each sample, nothing tells the card from the line inside it. The author picks among at most nine |
| Hold the classes that every row has | Kept. A new class gives `changed`, which an amendment mends. Classes that vary are asked about |

## Measured

Each template was drafted on two customers' saved pages, and tried on 20 others with one to five accounts, kinds that the samples lacked, negative balances and odd names. The drafting's own author answered, and `template try` judged, so this is no independent trial.

| Page | Values asked about | Valid |
|---|--:|--:|
| Django REST framework, accounts | 12 | 20 |
| The same, income on one page | 7 | 20 |
| Django's admin, a list of accounts | 9 | 20 |
| The same, one account's details | 17 | 20 |
| The same, income with dates such as `Sept. 5, 2026, noon` | Not counted | 20 |
| Django's XML, with a whole object as the row | 29 | 12. The others had `<None>` for a date |
| The same, with only the kind through the balance | Not counted | 20 |
| django-tables2 | 11 | 20 |
| Fava, a name in a script's JSON | 28 | 20 |
| Fava, a balance three lists deep | Not counted | 19, and one `changed` for a second currency as a key |

## Wrong guesses

- **That a name's row can grow until it has a class or a label.** A bare `<h1>` then took in the whole page, and Django's `<strong>` took in its menu. Now a sole heading counts as a mark, and otherwise the nearest named element becomes `inside`.
- **That attributes tell another customer's matching row.** Equal stripes and ids outweighed the word "Checking". Words now count eight times as much.
- **That only texts carry meaning.** Django's admin shows a frozen account as a picture, so `alt` is asked about too.
- **That an empty cell stays empty.** Each is now a question.

## A link in the rows

Django REST framework's pages have only `count`, `next`, `previous` and `results`, so no income could be proved over them. The link may now be an id in each taken row, and one more check holds those equal. A page with no taken row then names nobody, so it must be unable to give anything: there is no second request or list, and the list doesn't take `all`.

## Version 2's drafting

It is deleted: about 3,900 lines with its tests. Its tests drafted patterns and then checked what those accept, which still matters. So the patterns are now stored in two files named `recorded.jsonl`, with the verdicts that they had. We left out seven verdicts on very large pages, and the property that any page fits its own draft.
